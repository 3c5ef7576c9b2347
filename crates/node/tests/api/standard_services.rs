//! The gRPC health and reflection services.

use futures_util::stream;
use tonic::{Code, Status, codegen::http::Uri};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};
use vatrena_client::{Scope, transport::Endpoint};

use crate::cluster::{Cluster, wait_for_value};

const ORIGIN: &str = "https://vatrena";

async fn wait_for_health(endpoint: &Endpoint, service: &str, expected: ServingStatus) {
    wait_for_value("the health check has the expected status", async || {
        let channel = endpoint.open_channel().await.ok()?;
        let request = HealthCheckRequest {
            service: service.to_owned(),
        };
        let mut client = HealthClient::with_origin(channel, Uri::from_static(ORIGIN));
        let response = client.check(request).await.ok()?;
        (response.get_ref().status() == expected).then_some(())
    })
    .await;
}

async fn reflect_symbol(endpoint: &Endpoint, symbol: &str) -> Result<MessageResponse, Status> {
    let channel = endpoint.open_channel().await.unwrap();
    let mut client = ServerReflectionClient::with_origin(channel, Uri::from_static(ORIGIN));
    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::FileContainingSymbol(symbol.to_owned())),
    };
    let mut responses = client
        .server_reflection_info(stream::iter([request]))
        .await?;
    let response = responses.get_mut().message().await?;
    Ok(response.unwrap().message_response.unwrap())
}

#[tokio::test]
async fn health_needs_no_credential_and_reflection_needs_one() {
    let mut cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-1", &[Scope::Submit]);
    let [stranger, member] =
        [None, Some(&credential)].map(|credential| cluster.create_endpoint(0, credential));
    wait_for_health(&stranger, "", ServingStatus::Serving).await;
    wait_for_health(&member, "vatrena.v1.Ledger", ServingStatus::Serving).await;

    let response = reflect_symbol(&member, "vatrena.v1.Ledger.Submit")
        .await
        .unwrap();
    assert!(
        matches!(response, MessageResponse::FileDescriptorResponse(files) if files.file_descriptor_proto.len() == 1)
    );
    let status = reflect_symbol(&stranger, "vatrena.v1.Ledger")
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::Unauthenticated);

    cluster.stop_nodes();
    cluster.start_next_node(true);
    wait_for_health(&stranger, "", ServingStatus::NotServing).await;
}
