//! The standard gRPC health and reflection services.
//!
//! Health reveals one bit that any refusal reveals too, so a load balancer needs no credential for it.
//! Reflection needs one, since its answers are far larger than its requests.

use anyhow::Result;
use hyper::Request;
use tonic::service::Routes;
use tonic_health::{
    ServingStatus,
    pb::health_server::{self, HealthServer},
    server::{HealthReporter, HealthService},
};
use vatrena_proto::{FILE_DESCRIPTOR_SET, ledger_server};

use crate::limits::MAX_READ_REQUEST_BYTES;

pub(crate) struct StandardServices {
    reporter: HealthReporter,
    pub routes: Routes,
}

impl StandardServices {
    /// The node is not serving until [`Self::report_health`] says so.
    pub async fn new() -> Result<Self> {
        let create_reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let (reporter, limit_bytes) = (HealthReporter::new(), MAX_READ_REQUEST_BYTES);
        let health = HealthServer::new(HealthService::from_health_reporter(reporter.clone()));
        let reflection = create_reflection().build_v1()?;
        let old_reflection = create_reflection().build_v1alpha()?;
        let routes = Routes::new(health.max_decoding_message_size(limit_bytes))
            .add_service(reflection.max_decoding_message_size(limit_bytes))
            .add_service(old_reflection.max_decoding_message_size(limit_bytes))
            .prepare();
        let services = Self { reporter, routes };
        services.report_health(false).await;
        Ok(services)
    }

    /// Sets the status of the server and of the ledger service, and notifies every watcher.
    pub async fn report_health(&self, is_serving: bool) {
        let status = match is_serving {
            true => ServingStatus::Serving,
            false => ServingStatus::NotServing,
        };
        for name in ["", ledger_server::SERVICE_NAME] {
            self.reporter.set_service_status(name, status).await;
        }
    }
}

pub(crate) fn is_standard_call<B>(request: &Request<B>) -> bool {
    request.uri().path().starts_with("/grpc.")
}

pub(crate) fn is_health_call<B>(request: &Request<B>) -> bool {
    request.uri().path().split('/').nth(1) == Some(health_server::SERVICE_NAME)
}
