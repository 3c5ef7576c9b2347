//! The HTTP client below the S3 client. Its connections draw on the link budget like a client that reads the log.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::{Method, Uri, rt};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_timeout::TimeoutConnector;
use hyper_util::{
    client::legacy::{Client, connect},
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
        HttpResponse, HttpResponseBody, HttpService,
    },
};
use tower_service::Service;
use vatrena_api::{PacedStream, ReadBacklog};
use vatrena_network::{ClientKey, LinkBudget};

/// No member has this key, so the store gets the share of one more.
const STORE_KEY: ClientKey = ClientKey {
    member: u64::MAX - 2,
    credential: 0,
};

type PooledClient = Client<TimeoutConnector<HttpsConnector<PacedConnector>>, HttpRequestBody>;

/// Returns the host's root certificates, and fails if it has none.
pub(super) fn load_roots() -> anyhow::Result<rustls::RootCertStore> {
    let (mut roots, loaded) = (
        rustls::RootCertStore::empty(),
        rustls_native_certs::load_native_certs(),
    );
    roots.add_parsable_certificates(loaded.certs);
    anyhow::ensure!(
        !roots.is_empty(),
        "this host has no root certificates for the store{}; install ca-certificates, or set SSL_CERT_FILE",
        (loaded.errors.first()).map_or_else(String::new, |error| format!(" ({error})"))
    );
    Ok(roots)
}

#[derive(Clone, Debug)]
pub(super) struct PacedHttpClient {
    default_client: PooledClient,
    /// Has no read timeout, since a store may answer only when it has stored or forwarded the whole object.
    upload_client: PooledClient,
}

impl PacedHttpClient {
    /// A request fails when no byte has moved for `idle_timeout`. The exception is the wait for the response to an upload,
    /// which the caller must bound.
    pub fn new(
        roots: rustls::RootCertStore,
        budget: LinkBudget,
        window_bytes: Option<usize>,
        idle_timeout: Duration,
    ) -> anyhow::Result<Self> {
        let tls_config = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
        let builder = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config)
            .https_or_http()
            .enable_http1();
        let connector = builder.wrap_connector(PacedConnector {
            budget,
            window_bytes,
        });
        let create_client = |read_timeout| {
            let mut connector = TimeoutConnector::new(connector.clone());
            connector.set_connect_timeout(Some(idle_timeout));
            connector.set_read_timeout(read_timeout);
            connector.set_write_timeout(Some(idle_timeout));
            connector.set_reset_reader_on_write(true);
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(idle_timeout)
                .build(connector)
        };
        Ok(Self {
            default_client: create_client(Some(idle_timeout)),
            upload_client: create_client(None),
        })
    }
}

impl HttpConnector for PacedHttpClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for PacedHttpClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // `is_empty` of `object_store` 0.14 is inverted for a `PutPayload`.
        let is_upload = request.method() == Method::PUT && request.body().content_length() > 0;
        let client = if is_upload {
            &self.upload_client
        } else {
            &self.default_client
        };
        // Every request of a node may be repeated.
        let response = client.request(request).await.map_err(|error| {
            let message = format!("{:#}", anyhow::Error::new(error));
            HttpError::new(HttpErrorKind::Request, io::Error::other(message))
        })?;
        let convert_error = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}

#[derive(Clone, Debug)]
struct PacedConnector {
    budget: LinkBudget,
    window_bytes: Option<usize>,
}

impl Service<Uri> for PacedConnector {
    type Response = PacedConnection;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<PacedConnection>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (budget, mut connector) = (self.budget.clone(), connect::HttpConnector::new());
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_recv_buffer_size(self.window_bytes);
        Box::pin(async move {
            let stream = connector
                .call(uri)
                .await
                .map_err(io::Error::other)?
                .into_inner();
            let stream =
                PacedStream::new(stream, &budget, STORE_KEY, ReadBacklog::create_permanent())?;
            Ok(PacedConnection(TokioIo::new(stream)))
        })
    }
}

struct PacedConnection(TokioIo<PacedStream>);

impl connect::Connection for PacedConnection {
    fn connected(&self) -> connect::Connected {
        connect::Connected::new()
    }
}

impl rt::Read for PacedConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: rt::ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl rt::Write for PacedConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
