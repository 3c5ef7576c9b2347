//! The S3 client against servers on loopback, with credentials from a file.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};

use axum::http::{HeaderMap, Request, StatusCode, header};
use bytes::Bytes;
use object_store::{PutPayload, client::HttpService};
use tokio::net::{TcpListener, TcpSocket};
use vatrena_network::LinkBudget;
use vatrena_runtime::Supervisor;
use vatrena_storage::{ObjectClient, PutMode};

use super::{StoreConfig, client::StoreClient, http::PacedHttpClient};

/// Returns the URL of a server that receives each request whole, and then answers with the status of `get_status`.
async fn start_server<F: Future<Output = StatusCode> + Send>(
    get_status: impl Fn(HeaderMap) -> F + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let handle_request = move |headers: HeaderMap, _: Bytes| async move {
        (get_status(headers).await, [(header::ETAG, "\"1\"")])
    };
    let router = axum::Router::new().fallback(handle_request);
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn write_credentials(directory: &Path, key_id: &str) {
    let path = directory.join("s3.toml");
    let text = format!("access_key_id = '{key_id}'\nsecret_access_key = 'secret'");
    fs::write(&path, text).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
}

fn create_client(directory: &Path, endpoint: String) -> StoreClient {
    let config = StoreConfig {
        location: "s3://ledger/node".into(),
        endpoint: Some(endpoint),
        credentials_file: Some("s3.toml".into()),
        separate_link: true,
        ..StoreConfig::default()
    };
    let link = (LinkBudget::default(), None);
    StoreClient::new(directory, &config, link, Supervisor::default()).unwrap()
}

fn upload_object(client: &StoreClient) -> std::io::Result<()> {
    client.put_object("object", "contents".into(), PutMode::Overwrite)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_upload_has_the_checksum_that_object_lock_requires() {
    let endpoint = start_server(|headers| async move {
        let mut names = headers.keys().map(|name| name.as_str());
        match names.any(|name| name == "content-md5" || name.starts_with("x-amz-checksum-")) {
            true => StatusCode::OK,
            false => StatusCode::BAD_REQUEST,
        }
    });
    let directory = tempfile::tempdir().unwrap();
    write_credentials(directory.path(), "node");
    upload_object(&create_client(directory.path(), endpoint.await))
        .expect("a bucket with Object Lock has refused the upload");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_client_uses_a_rotated_key_after_a_refusal() {
    let endpoint = start_server(|headers| async move {
        let authorization = headers[header::AUTHORIZATION].to_str().unwrap();
        match authorization.contains("Credential=rotated/") {
            true => StatusCode::OK,
            false => StatusCode::FORBIDDEN,
        }
    });
    let directory = tempfile::tempdir().unwrap();
    write_credentials(directory.path(), "deactivated");
    let client = create_client(directory.path(), endpoint.await);
    upload_object(&client).unwrap_err();
    write_credentials(directory.path(), "rotated");
    upload_object(&client)
        .or_else(|_| upload_object(&client))
        .expect("the client still signs with the deactivated key");
    fs::write(directory.path().join("s3.toml"), "access_key_id = 'trunc").unwrap();
    upload_object(&client).expect("a truncated file has replaced the last valid key");
    fs::remove_file(directory.path().join("s3.toml")).unwrap();
    upload_object(&client).expect("an absent file has replaced the last valid key");
}

/// The caller's timeout, which grows with the size of the object, bounds the wait for the response.
#[tokio::test]
async fn the_idle_timeout_does_not_apply_while_a_proxy_forwards_an_upload() {
    const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
    // The client runs on this thread between the sleeps, so its timer expires first under any load.
    let url = start_server(|_| async {
        for _ in 0..16 {
            tokio::time::sleep(IDLE_TIMEOUT / 4).await;
        }
        StatusCode::OK
    });
    // The S3 client passes its objects as a `PutPayload`.
    let request = Request::put(url.await).body(PutPayload::from(vec![7_u8; 1 << 20]).into());
    let client = PacedHttpClient::new(
        rustls::RootCertStore::empty(),
        LinkBudget::default(),
        None,
        IDLE_TIMEOUT,
    )
    .unwrap();
    let response = (client.call(request.unwrap()).await)
        .expect("the idle timeout has ended the wait for the response to a PUT");
    assert_eq!(response.status(), StatusCode::OK);
}

#[tokio::test]
async fn the_idle_timeout_ends_a_download_or_an_unread_upload_when_the_store_hangs() {
    // The kernel accepts the connections, and nothing reads them. With the default receive buffer, it keeps accepting bytes for over a minute.
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(2).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let idle_timeout = Duration::from_millis(200);
    let client = PacedHttpClient::new(
        rustls::RootCertStore::empty(),
        LinkBudget::default(),
        None,
        idle_timeout,
    )
    .unwrap();
    for (builder, size_bytes) in [(Request::get(&url), 0), (Request::put(&url), 16 << 20)] {
        let request = builder.body(vec![0_u8; size_bytes].into()).unwrap();
        tokio::time::timeout(Duration::from_secs(60), client.call(request))
            .await
            .expect("the idle timeout has not ended the request")
            .unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_upload_times_out_when_the_store_receives_it_and_never_answers() {
    let endpoint = start_server(|_| std::future::pending());
    let directory = tempfile::tempdir().unwrap();
    write_credentials(directory.path(), "node");
    let error = upload_object(&create_client(directory.path(), endpoint.await)).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
}

#[test]
fn an_endpoint_in_the_environment_is_refused_without_one_in_the_configuration() {
    for name in ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"] {
        let variables = [(name.into(), "http://127.0.0.1:1".into())];
        let result = super::client::read_environment(&StoreConfig::default(), variables);
        assert!(result.is_err_and(|error| error.to_string().contains(name)));
    }
}

#[test]
fn an_unencrypted_endpoint_on_another_host_needs_allow_http() {
    for (endpoint, allow_http, is_valid) in [
        ("http://store.invalid", false, false),
        ("http://store.invalid", true, true),
        ("https://store.invalid", false, true),
        ("http://127.0.0.1:9000", false, true),
    ] {
        let config = StoreConfig {
            location: "s3://ledger/node".into(),
            endpoint: Some(endpoint.into()),
            allow_http,
            environment_credentials: true,
            ..StoreConfig::default()
        };
        assert_eq!(config.validate_fields().is_ok(), is_valid, "{config:?}");
    }
}
