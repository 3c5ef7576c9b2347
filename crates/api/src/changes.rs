//! `GetChanges`, which a validator's own key also authorizes.
//!
//! A change that replaces a validator's key closes the peer ports to its old one. If the validator has
//! missed that change, this call is the only way to learn it.

use std::{
    future::{Ready, ready},
    sync::Arc,
};

use hyper::{Request, Response, body::Incoming};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tonic::{
    Status,
    body::Body,
    server::{Grpc, UnaryService},
};
use vatrena_client::{
    CredentialCertificate,
    proto::{GetChangesRequest, GetChangesResponse, SmallBufferCodec},
};
use vatrena_replica::change_sync::MAX_CHANGES_PER_MESSAGE;
use vatrena_types::{Genesis, encode};

use crate::connection::MAX_READ_REQUEST_BYTES;

pub(crate) fn list_changes(genesis: &Genesis, request: &GetChangesRequest) -> GetChangesResponse {
    let changes = genesis.list_changes(request.after_epoch);
    let changes = changes.iter().take(MAX_CHANGES_PER_MESSAGE);
    GetChangesResponse {
        changes: changes.map(|change| encode(change).into()).collect(),
    }
}

/// Returns whether a transport key that the credential's member has, or has had, signed `certificate`.
pub(crate) fn is_node_credential(genesis: &Genesis, certificate: &CertificateDer<'_>) -> bool {
    let verify_signer = || {
        let certificate = CredentialCertificate::parse_der(certificate).ok()?;
        let member = genesis.find_member(&certificate.get_grant().member)?;
        let entries =
            (genesis.iter_epochs()).filter_map(|epoch| epoch.validators.get(usize::from(member)));
        let mut keys: Vec<_> = entries.map(|entry| entry.get_transport_key()).collect();
        keys.dedup();
        keys.into_iter()
            .find(|&key| certificate.verify_signer(key).is_ok())
    };
    verify_signer().is_some()
}

struct ChangesService(Arc<Genesis>);

impl UnaryService<GetChangesRequest> for ChangesService {
    type Response = GetChangesResponse;
    type Future = Ready<Result<tonic::Response<GetChangesResponse>, Status>>;

    fn call(&mut self, request: tonic::Request<GetChangesRequest>) -> Self::Future {
        ready(Ok(list_changes(&self.0, request.get_ref()).into()))
    }
}

/// Answers `GetChanges` on a connection without a member's credential.
pub(crate) async fn answer_node(
    genesis: Arc<Genesis>,
    request: Request<Incoming>,
) -> Response<Body> {
    let mut server =
        Grpc::new(SmallBufferCodec::default()).max_decoding_message_size(MAX_READ_REQUEST_BYTES);
    server.unary(ChangesService(genesis), request).await
}
