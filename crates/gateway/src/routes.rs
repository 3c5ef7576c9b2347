//! The HTTP interface, which `openapi.json` describes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use encoding_rs::Encoding;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{ALLOW, CONTENT_ENCODING, CONTENT_TYPE, HeaderMap, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, Response, StatusCode};
use mime::Mime;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};
use vatrena_payments::Stream;

use crate::InboxQuery;
use crate::audit_log::AuditLine;
use crate::error::HttpError;
use crate::hubs::compute_sha256;
use crate::service::Service;
use crate::tls::HubCertificate;

const MESSAGES_PATH: &str = "/v1/messages";
const MAX_BODY_BYTES: usize = 4 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// The gateway is not ready if its accounts or its feed are older.
const MAX_STATE_AGE: Duration = Duration::from_secs(10);

const JSON_TYPE: &str = "application/json";
const XML_TYPE: &str = "application/xml";
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub type HttpResponse = Response<Full<Bytes>>;

/// Which paths a listener serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    Hub,
    Operator,
}

impl Service {
    /// `certificate` is that of a hub's connection, unless the gateway has `anonymous_access`.
    pub(crate) async fn handle_request(
        &self,
        request: Request<Incoming>,
        audience: Audience,
        certificate: Option<&HubCertificate>,
    ) -> HttpResponse {
        let has_messages = audience == Audience::Hub && request.uri().path() == MESSAGES_PATH;
        let result = match has_messages && request.method() == Method::POST {
            true => self.post_message(request, certificate).await,
            false => Box::pin(self.serve_read(request, audience, certificate)).await,
        };
        let response = result.unwrap_or_else(create_error_response);
        if has_messages {
            self.resources.metrics.count_response(response.status());
        }
        response
    }

    async fn serve_read(
        &self,
        request: Request<Incoming>,
        audience: Audience,
        certificate: Option<&HubCertificate>,
    ) -> Result<HttpResponse, HttpError> {
        let path = request.uri().path();
        self.check_certificate(certificate)?;
        // The certificate of a load balancer needs no entry in the list.
        if audience == Audience::Hub && !matches!(path, "/ready" | "/health") {
            let hub = self.authorize_hub(certificate)?;
            // The metrics show the bank's funds.
            if path == "/metrics" {
                hub.check_reading(Stream::ALL.into_iter().collect())?;
            }
        }
        let has_messages = audience == Audience::Hub && path == MESSAGES_PATH;
        match (request.method(), path) {
            (&Method::GET, _) if has_messages => {
                (self.get_messages(request.uri().query().unwrap_or_default(), certificate)).await
            }
            _ if has_messages => Err(HttpError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "expected GET or POST",
            )),
            // `OPTIONS` is the default method of HAProxy's checks.
            (&Method::GET | &Method::HEAD | &Method::OPTIONS, "/ready") => self
                .check_readiness()
                .map(|()| create_response(JSON_TYPE, "{\"ready\":true}\n")),
            (&Method::GET | &Method::HEAD | &Method::OPTIONS, "/health") => {
                Ok(create_response(JSON_TYPE, "{\"alive\":true}\n"))
            }
            (&Method::GET, "/metrics") => Ok(create_response(
                METRICS_TYPE,
                self.resources
                    .metrics
                    .format_text(self.check_readiness().is_ok()),
            )),
            (&Method::GET, "/openapi.json") => {
                Ok(create_response(JSON_TYPE, include_str!("../openapi.json")))
            }
            _ => Err(HttpError::new(
                StatusCode::NOT_FOUND,
                "unknown path or method; see /openapi.json",
            )),
        }
    }

    fn check_readiness(&self) -> Result<(), HttpError> {
        let is_recent = |time: Instant| time.elapsed() < MAX_STATE_AGE;
        let gateway = self.get_gateway();
        let cause = if self.is_draining.load(Relaxed) {
            "the gateway is stopping"
        } else if let Some(violation) = self.get_acceptor().server_validity.find_violation() {
            return Err(HttpError::create_unavailable(violation));
        } else if let Err(error) = gateway.check_decryption_key() {
            return Err(HttpError::create_unavailable(error));
        } else if !is_recent(gateway.get_snapshot()?.read_at) {
            "the network has not proven the bank's accounts recently"
        } else if let Some((account, _)) = gateway.get_snapshot()?.iterate_key_errors().min() {
            &format!("the gateway cannot sign for {account}; see its log")
        } else if !gateway
            .recent_messages
            .get_current_time(Stream::Instant)
            .is_some_and(is_recent)
        {
            "the bank's feed is behind"
        } else {
            return self.audit_log.check_backlog();
        };
        Err(HttpError::create_unavailable(cause))
    }

    async fn get_messages(
        &self,
        query: &str,
        certificate: Option<&HubCertificate>,
    ) -> Result<HttpResponse, HttpError> {
        let query = InboxQuery::parse(query).map_err(HttpError::create_invalid)?;
        let (gateway, streams) = (self.get_gateway(), query.filter.streams);
        let check_access = || self.authorize_hub(certificate)?.check_reading(streams);
        check_access()?;
        (gateway.check_decryption_key()).map_err(HttpError::create_unavailable)?;
        let page = gateway.read_messages(query).await?;
        // The hub may have lost its permission during a long poll.
        check_access()?;
        Ok(create_response(JSON_TYPE, page))
    }

    async fn post_message(
        &self,
        request: Request<Incoming>,
        certificate: Option<&HubCertificate>,
    ) -> Result<HttpResponse, HttpError> {
        let mut pending = match self.audit_log.begin_line() {
            Ok(pending) => pending,
            Err(error) => {
                discard_body(request.into_body());
                return Err(error);
            }
        };
        let line = &mut pending.line;
        line.public_key_sha256 = certificate.map(|certificate| certificate.fingerprint);
        let result = self.submit_request(request, certificate, line).await;
        line.http_status = Some(
            (result.as_ref())
                .map_or_else(|error| error.status, Response::status)
                .as_u16(),
        );
        result
    }

    async fn submit_request(
        &self,
        request: Request<Incoming>,
        certificate: Option<&HubCertificate>,
        audit_line: &mut AuditLine,
    ) -> Result<HttpResponse, HttpError> {
        let started_at = Instant::now();
        let (head, mut body) = request.into_parts();
        let read_request = async {
            let hub = self.authorize_hub(certificate)?;
            audit_line.hub.clone_from(&hub.name);
            let encoding = parse_content_type(&head.headers)?;
            Ok((encoding, self.read_body(&mut body).await?))
        };
        let result = timeout(BODY_TIMEOUT, read_request)
            .await
            .unwrap_or_else(|_| {
                Err(HttpError::create_unavailable(format_args!(
                    "the body is incomplete after {BODY_TIMEOUT:?}"
                )))
            });
        drop(head);
        let (encoding, body) = result.inspect_err(|_| discard_body(body))?;
        audit_line.body_sha256 = Some(compute_sha256(&body.0));
        // A hub can take seconds for its body, and may have lost its permission meanwhile.
        let (hub, gateway) = (self.authorize_hub(certificate)?, self.get_gateway());
        let report = (gateway.submit_message(body, encoding, (&hub, audit_line))).await?;
        self.resources
            .metrics
            .record_submission(started_at.elapsed());
        Ok(create_response(XML_TYPE, report))
    }

    async fn read_body(
        &self,
        body: &mut Incoming,
    ) -> Result<(Vec<u8>, SemaphorePermit<'_>), HttpError> {
        let (mut bytes, mut permit) = (Vec::new(), self.resources.admission.admit_body(0)?);
        loop {
            if bytes.len() as u64 + body.size_hint().lower() > MAX_BODY_BYTES as u64 {
                let message = format_args!("the body has more than {MAX_BODY_BYTES} bytes");
                return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            let Some(frame) = body.frame().await else {
                return Ok((bytes, permit));
            };
            if let Some(data) = frame.map_err(HttpError::create_unavailable)?.data_ref() {
                permit.merge(self.resources.admission.admit_body(data.len())?);
                bytes.extend_from_slice(data);
            }
        }
    }
}

/// Many clients read no answer until they have sent the whole body, and would only see a reset.
fn discard_body(mut body: Incoming) {
    tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
        while let Some(Ok(_)) = body.frame().await {}
    }));
}

/// Returns the encoding that the `charset` names.
fn parse_content_type(headers: &HeaderMap) -> Result<Option<&'static Encoding>, HttpError> {
    let refuse = |cause: &str| HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, cause);
    if headers
        .get(CONTENT_ENCODING)
        .is_some_and(|value| value != "identity")
    {
        return Err(refuse("Content-Encoding is not supported"));
    }
    let media_type = headers
        .get(CONTENT_TYPE)
        .and_then(|value| value.to_str().ok()?.parse::<Mime>().ok());
    let media_type = media_type
        .filter(|media_type| {
            media_type.subtype() == mime::XML || media_type.suffix() == Some(mime::XML)
        })
        .ok_or_else(|| refuse("expected the header Content-Type: application/xml"))?;
    let find_encoding = |label: mime::Name| {
        Encoding::for_label_no_replacement(label.as_str().as_bytes())
            .ok_or_else(|| refuse("the charset of Content-Type is unknown"))
    };
    media_type
        .get_param(mime::CHARSET)
        .map(find_encoding)
        .transpose()
}

fn create_response(content_type: &'static str, body: impl Into<Bytes>) -> HttpResponse {
    let mut response = Response::new(Full::new(body.into()));
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn create_error_response(error: HttpError) -> HttpResponse {
    let mut response = create_response(
        JSON_TYPE,
        format!("{}\n", serde_json::json!({ "error": error.message })),
    );
    *response.status_mut() = error.status;
    if error.is_transient() {
        response
            .headers_mut()
            .insert(RETRY_AFTER, HeaderValue::from_static("1"));
    } else if error.status == StatusCode::METHOD_NOT_ALLOWED {
        response
            .headers_mut()
            .insert(ALLOW, HeaderValue::from_static("GET, POST"));
    }
    response
}
