//! Blocking calls to S3 or a directory, through `object_store`.

use std::{
    ffi::OsString,
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use object_store::{
    GetOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    local::LocalFileSystem,
    path::Path as ObjectPath,
    prefix::PrefixStore,
};
use rustix::io::Errno;
use tokio::runtime::Runtime;
use vatrena_network::LinkBudget;
use vatrena_runtime::Supervisor;
use vatrena_storage::{ObjectClient, PutMode, is_bad_sector};

use super::{
    config::{S3_SCHEME, StoreConfig},
    credentials::FileCredentials,
    http::{PacedHttpClient, load_roots},
};

/// A call may take this long, plus the time of its bytes at [`MIN_BYTES_PER_SECOND`].
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
const WORKER_THREAD_COUNT: usize = 2;
/// Bounds the threads that a hung file system can keep.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

pub(super) struct StoreClient {
    location: String,
    store: Arc<dyn ObjectStore>,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    /// Its stop cancels every call.
    supervisor: Supervisor,
}

impl std::fmt::Debug for StoreClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.location.fmt(formatter)
    }
}

impl StoreClient {
    /// It does not access the store. `link` has the budget, and the receive window of each connection.
    pub fn new(
        node_directory: &Path,
        config: &StoreConfig,
        link: (LinkBudget, Option<usize>),
        supervisor: Supervisor,
    ) -> Result<Self> {
        let (location, store): (_, Arc<dyn ObjectStore>) =
            match config.location.strip_prefix(S3_SCHEME) {
                Some(path) => {
                    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                    let store = build_s3_store(node_directory, config, bucket, link)?;
                    (
                        config.location.clone(),
                        Arc::new(PrefixStore::new(store, ObjectPath::parse(prefix)?)),
                    )
                }
                None => {
                    // An object's path cannot contain `..`, which a URL resolves.
                    let node_directory = node_directory
                        .canonicalize()
                        .or_else(|_| std::path::absolute(node_directory))?;
                    let path = node_directory.join(&config.location);
                    let url = url::Url::from_file_path(&path)
                        .map_err(|()| anyhow!("{} is not absolute", path.display()))?;
                    let prefix = ObjectPath::from_url_path(url::Url::parse(url.as_str())?.path())?;
                    (
                        format!("/{prefix}"),
                        Arc::new(PrefixStore::new(
                            LocalFileSystem::new().with_fsync(true),
                            prefix,
                        )),
                    )
                }
            };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("store-io")
            .worker_threads(WORKER_THREAD_COUNT)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(Self {
            location,
            store,
            runtime: Some(runtime),
            supervisor,
        })
    }

    /// The caller may be a thread of another runtime, so this one's threads run the call.
    fn run_call<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        create_call: impl FnOnce(Arc<dyn ObjectStore>, ObjectPath) -> F,
    ) -> io::Result<T> {
        let (call, supervisor) = (
            create_call(self.store.clone(), name.into()),
            self.supervisor.clone(),
        );
        let (sender, receiver) = mpsc::sync_channel(1);
        self.runtime
            .as_ref()
            .expect("only the drop takes `runtime`")
            .spawn(async move {
                tokio::select! {
                    biased;
                    () = supervisor.wait_for_stop() => {}
                    result = call => drop(sender.send(result)),
                }
            });
        receiver
            .recv()
            .map_err(|_| io::Error::other("the node is stopping"))?
    }
}

impl Drop for StoreClient {
    fn drop(&mut self) {
        // A call on a network file system may never return.
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

fn build_s3_store(
    node_directory: &Path,
    config: &StoreConfig,
    bucket: &str,
    (budget, window_bytes): (LinkBudget, Option<usize>),
) -> Result<AmazonS3> {
    let mut builder = match &config.credentials_file {
        Some(path) => {
            let credentials = FileCredentials::new(node_directory.join(path))?;
            AmazonS3Builder::new().with_credentials(Arc::new(credentials))
        }
        None => read_environment(config, std::env::vars_os())?,
    };
    if let Some(endpoint) = &config.endpoint {
        builder = builder
            .with_endpoint(endpoint)
            .with_allow_http(!config.uses_tls());
    }
    if let Some(region) = &config.region {
        builder = builder.with_region(region);
    }
    let budget = if config.separate_link {
        LinkBudget::default()
    } else {
        budget
    };
    let roots = match config.uses_tls() {
        true => load_roots()?,
        // The provider of the credentials may need them.
        false => load_roots().unwrap_or_else(|_| rustls::RootCertStore::empty()),
    };
    Ok(builder
        .with_bucket_name(bucket)
        // A bucket with a default Object Lock retention refuses a `PUT` without a checksum.
        .with_checksum_algorithm(Checksum::SHA256)
        // Some services refuse `DeleteObjects`, although they accept `DELETE`.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig {
            max_retries: 2,
            retry_timeout: BASE_TIMEOUT / 2,
            ..RetryConfig::default()
        })
        .with_http_connector(PacedHttpClient::new(
            roots,
            budget,
            window_bytes,
            BASE_TIMEOUT,
        )?)
        .build()?)
}

/// Applies the `AWS_*` entries of `variables`, except those that would change where or how objects are written.
pub(super) fn read_environment(
    config: &StoreConfig,
    variables: impl IntoIterator<Item = (OsString, OsString)>,
) -> Result<AmazonS3Builder> {
    use AmazonS3ConfigKey as Key;
    let mut builder = AmazonS3Builder::new();
    for (name, value) in variables {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        match (name.starts_with("AWS_")).then(|| name.to_ascii_lowercase().parse()) {
            Some(Ok(Key::Endpoint | Key::S3Endpoint)) => ensure!(
                config.endpoint.is_some(),
                "{name} is set, but only store.endpoint selects the S3 service; set that key, or unset the variable"
            ),
            Some(Ok(
                Key::VirtualHostedStyleRequest
                | Key::S3Express
                | Key::ConditionalPut
                | Key::Client(_),
            ))
            | Some(Err(_))
            | None => {}
            Some(Ok(key)) => builder = builder.with_config(key, value),
        }
    }
    Ok(builder)
}

fn has_io_cause(
    error: &(dyn std::error::Error + 'static),
    is_match: fn(&io::Error) -> bool,
) -> bool {
    let mut causes = std::iter::successors(Some(error), |error| error.source());
    causes.any(|cause| cause.downcast_ref().is_some_and(is_match))
}

/// A conditional write to a directory creates a hard link. These are the errors of a file system without them.
fn is_unsupported_link(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::OPNOTSUPP | Errno::PERM | Errno::NOSYS)
    )
}

/// Runs `request`, which transfers `size_bytes`. A failure that took as long as a timeout counts as one.
async fn await_request<T>(
    size_bytes: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    let (timeout, started_at) = (
        BASE_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND),
        Instant::now(),
    );
    let result = tokio::time::timeout(timeout, request).await;
    let result = result
        .map_err(|_| io::Error::new(ErrorKind::TimedOut, format!("no answer for {timeout:?}")))?;
    result.map_err(|error| {
        let kind = match error {
            object_store::Error::NotFound { .. } => ErrorKind::NotFound,
            object_store::Error::AlreadyExists { .. } => ErrorKind::AlreadyExists,
            object_store::Error::PermissionDenied { .. } => ErrorKind::PermissionDenied,
            _ if has_io_cause(&error, is_bad_sector) => ErrorKind::InvalidData,
            _ if has_io_cause(&error, |cause| {
                cause.kind() == ErrorKind::ReadOnlyFilesystem
            }) =>
            {
                let message = format!(
                    "{error}; under systemd, add the directory to the unit's `ReadWritePaths`"
                );
                return io::Error::new(ErrorKind::ReadOnlyFilesystem, message);
            }
            _ if has_io_cause(&error, is_unsupported_link) => {
                let message =
                    format!("{error}; a directory store needs a file system with hard links");
                return io::Error::other(message);
            }
            _ if started_at.elapsed() >= BASE_TIMEOUT => ErrorKind::TimedOut,
            _ => ErrorKind::Other,
        };
        io::Error::new(kind, error)
    })
}

impl ObjectClient for StoreClient {
    fn get_location(&self) -> &str {
        &self.location
    }

    fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> io::Result<()> {
        let mode = match mode {
            PutMode::Overwrite => object_store::PutMode::Overwrite,
            PutMode::Create => object_store::PutMode::Create,
        };
        self.run_call(name, |store, path| async move {
            await_request(
                contents.len() as u64,
                store.put_opts(&path, contents.into(), mode.into()),
            )
            .await
            .map(drop)
        })
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_call(name, |store, path| async move {
            let options = GetOptions::new().with_range(range.clone());
            match (
                await_request(0, store.get_opts(&path, options)).await,
                range,
            ) {
                (Ok(response), _) => {
                    await_request(response.range.end - response.range.start, response.bytes()).await
                }
                // A range that begins after the end of a truncated object is an error.
                (Err(error), Some(range)) if error.kind() == ErrorKind::Other => {
                    match await_request(0, store.head(&path)).await {
                        Ok(metadata) if metadata.size <= range.start => Ok(Bytes::new()),
                        _ => Err(error),
                    }
                }
                (Err(error), _) => Err(error),
            }
        })
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        self.list_objects_after(directory, "")
    }

    fn list_objects_after(&self, directory: &str, offset: &str) -> io::Result<Vec<String>> {
        let offset = (!offset.is_empty()).then(|| ObjectPath::from(offset));
        self.run_call(directory, |store, path| async move {
            let mut objects = match offset {
                Some(offset) => store.list_with_offset(Some(&path), &offset),
                None => store.list(Some(&path)),
            };
            let mut names = Vec::new();
            while let Some(object) =
                await_request(0, futures_util::TryStreamExt::try_next(&mut objects)).await?
            {
                names.push(object.location.into());
            }
            Ok(names)
        })
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.run_call(name, |store, path| async move {
            await_request(0, store.delete(&path)).await
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Read, Write},
        net::TcpListener,
    };

    use vatrena_network::{ClientClass, Direction};

    use super::*;

    const OBJECT_BYTES: usize = 512 << 10;
    const BYTES_PER_SECOND: u64 = 256 << 10;

    /// Answers one `PUT` of [`OBJECT_BYTES`].
    fn receive_upload(listener: &TcpListener) {
        let mut reader = BufReader::new(listener.accept().unwrap().0);
        let mut lines = reader.by_ref().lines();
        lines.find(|line| line.as_ref().unwrap().is_empty());
        reader.read_exact(&mut vec![0; OBJECT_BYTES]).unwrap();
        let response = b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n";
        reader.get_mut().write_all(response).unwrap();
    }

    /// Uploads an object to an S3 server on loopback. Returns the duration, and the bytes that the budget has charged.
    fn measure_upload(separate_link: bool) -> (Duration, u64) {
        let (directory, supervisor) = (tempfile::tempdir().unwrap(), Supervisor::default());
        let credentials = "access_key_id = 'node'\nsecret_access_key = 'secret'";
        vatrena_keys::file::write_private_file(&directory.path().join("s3.toml"), credentials)
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = StoreConfig {
            location: "s3://ledger/node".into(),
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            credentials_file: Some("s3.toml".into()),
            separate_link,
            ..StoreConfig::default()
        };
        let budget = LinkBudget::new(true);
        for direction in [Direction::Egress, Direction::Ingress] {
            budget.set_rates(
                direction,
                BYTES_PER_SECOND,
                [BYTES_PER_SECOND; ClientClass::COUNT],
            );
        }
        let dispatched_budget = budget.clone();
        let run_dispatcher = move |supervisor: &Supervisor| {
            dispatched_budget.run_dispatcher(|| supervisor.is_stopping());
            Ok(())
        };
        supervisor
            .spawn_thread("link-budget", run_dispatcher)
            .unwrap();
        let server =
            vatrena_runtime::spawn_thread("server", move || receive_upload(&listener)).unwrap();
        let link = (budget.clone(), None);
        let client = StoreClient::new(directory.path(), &config, link, supervisor.clone()).unwrap();
        let (contents, started_at) = (vec![7; OBJECT_BYTES].into(), Instant::now());
        client
            .put_object("object", contents, PutMode::Overwrite)
            .unwrap();
        let duration = started_at.elapsed();
        server.join().unwrap();
        supervisor.request_stop();
        supervisor.join_threads().unwrap();
        (
            duration,
            budget.get_client_usage()[Direction::Egress as usize]
                .iter()
                .sum(),
        )
    }

    #[test]
    fn the_service_file_lets_the_node_write_to_the_documented_directory() {
        let unit = include_str!("../../../../deploy/vatrena.service");
        let manual = include_str!("../../../../docs/object-store.md");
        let (_, example) = manual.split_once("a directory, such as \"").unwrap();
        let location = Path::new(example.split('"').next().unwrap());
        let mut writable_paths =
            (unit.lines()).filter_map(|line| line.strip_prefix("ReadWritePaths=-"));
        assert!(writable_paths.any(|path| location.starts_with(path)));
    }

    #[test]
    fn upload_draws_on_the_link_budget_unless_the_store_has_a_separate_link() {
        let (duration, charged_bytes) = measure_upload(false);
        assert!(charged_bytes >= OBJECT_BYTES as u64, "{charged_bytes}");
        // The object takes 2 s at the budget's rate, less one burst.
        assert!(duration >= Duration::from_secs(1), "{duration:?}");
        assert_eq!(measure_upload(true).1, 0);
    }
}
