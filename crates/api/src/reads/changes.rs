//! `GetChanges`, which a validator's own key also authorizes.
//!
//! A change that replaces a validator's key closes the peer ports to its old one. If the validator has
//! missed that change, this call is the only way to learn it.

use std::{
    future::{Ready, ready},
    sync::Arc,
};

use bytes::Bytes;
use hyper::{Request, Response};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tonic::{
    Status,
    body::Body,
    server::{Grpc, UnaryService},
};
use vatrena_proto::{
    CredentialCertificate, GetChangesRequest, GetChangesResponse, SmallBufferCodec,
};
use vatrena_replica::change_sync::MAX_CHANGES_PER_MESSAGE;
use vatrena_types::{Genesis, MemberStatus, PublicKey, encode};

use crate::{limits::MAX_READ_REQUEST_BYTES, state::ApiState, transport::retention::RequestBody};

/// Returns a result certificate of epoch 0, or no bytes. In a later epoch, a change proves as much.
pub(crate) async fn read_any_certificate(api: &ApiState) -> Bytes {
    let read_certificate = async || {
        let settlements = api.settlements.clone();
        let read_block = move || settlements.get_block(settlements.get_certified_height());
        match tokio::task::spawn_blocking(read_block).await {
            Ok(Ok(Some(block))) => Ok(encode(block.get_certificate()).into()),
            _ => Err(()),
        }
    };
    if api.context.membership.get_value().genesis.get_epoch() > 0 {
        return Bytes::new();
    }
    let certificate = api.any_certificate.get_or_try_init(read_certificate).await;
    certificate.cloned().unwrap_or_default()
}

pub(crate) fn list_changes(
    genesis: &Genesis,
    certificate: Bytes,
    request: &GetChangesRequest,
) -> GetChangesResponse {
    let changes = genesis.list_changes(request.after_epoch);
    let changes = changes.iter().take(MAX_CHANGES_PER_MESSAGE);
    GetChangesResponse {
        changes: changes.map(|change| encode(change).into()).collect(),
        certificate,
    }
}

/// If a transport key that a member has, or has had, signed `certificate`, returns the last
/// epoch that it may learn of: the one that replaced the key or removed the member, or else the present one.
/// For the key of one of `followers`, it is the present one.
pub(crate) fn find_readable_epoch<'a>(
    genesis: &'a Genesis,
    followers: &[PublicKey],
    certificate: &CertificateDer<'_>,
) -> Option<&'a Genesis> {
    let certificate = CredentialCertificate::parse_der(certificate).ok()?;
    let signer = certificate.get_first_signer()?;
    let Some(member) = genesis.find_key_owner(&signer) else {
        return (followers.contains(&signer) && certificate.verify_signer(signer).is_ok())
            .then_some(genesis);
    };
    let successors = std::iter::once(genesis).chain(genesis.iter_epochs());
    let mut keys: Vec<_> = (genesis.iter_epochs().zip(successors))
        .filter(|(epoch, _)| epoch.get_member_status(member) != MemberStatus::Removed)
        .filter_map(|(epoch, successor)| {
            let validator = epoch.validators.get(usize::from(member))?;
            Some((validator.get_transport_key(), successor))
        })
        .collect();
    keys.dedup_by_key(|(key, _)| *key);
    (keys.into_iter())
        .find_map(|(key, epoch)| certificate.verify_signer(key).is_ok().then_some(epoch))
}

struct ChangesService(Arc<Genesis>, Bytes);

impl UnaryService<GetChangesRequest> for ChangesService {
    type Response = GetChangesResponse;
    type Future = Ready<Result<tonic::Response<GetChangesResponse>, Status>>;

    fn call(&mut self, request: tonic::Request<GetChangesRequest>) -> Self::Future {
        ready(Ok(
            list_changes(&self.0, self.1.clone(), request.get_ref()).into()
        ))
    }
}

/// Answers `GetChanges` on a connection without a member's credential.
pub(crate) async fn answer_node(
    api: Arc<ApiState>,
    genesis: Arc<Genesis>,
    request: Request<RequestBody>,
) -> Response<Body> {
    let mut server =
        Grpc::new(SmallBufferCodec::default()).max_decoding_message_size(MAX_READ_REQUEST_BYTES);
    let certificate = read_any_certificate(&api).await;
    server
        .unary(ChangesService(genesis, certificate), request)
        .await
}
