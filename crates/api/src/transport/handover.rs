//! `OfferChange`, by which a node learns of a change from a validator that it does not know yet.

use std::time::Duration;

use hyper::Request;
use tokio::sync::Mutex;
use tonic::Status;
use vatrena_execution::EnterEpoch;
use vatrena_proto::{
    OfferChangeRequest, OfferChangeResponse,
    handover_server::{Handover, HandoverServer},
};
use vatrena_replica::Membership;
use vatrena_runtime::SharedWatch;
use vatrena_types::{Genesis, MAX_CHANGE_BYTES, decode};

use crate::context::ApiContext;

/// The largest change, with the boundary block and the certificate of the largest committee.
const MAX_OFFER_BYTES: usize = 2 * MAX_CHANGE_BYTES;
/// Anyone may call, so one offer is verified at a time, with this pause after an invalid one.
const INVALID_OFFER_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct HandoverService {
    membership: SharedWatch<Membership>,
    enter_epoch: EnterEpoch,
    /// The earliest start of the next verification.
    verification: Mutex<tokio::time::Instant>,
}

impl HandoverService {
    pub fn create_server(context: &ApiContext) -> HandoverServer<Self> {
        let service = Self {
            membership: context.membership.clone(),
            enter_epoch: context.enter_epoch.clone(),
            verification: Mutex::new(tokio::time::Instant::now()),
        };
        HandoverServer::new(service).max_decoding_message_size(MAX_OFFER_BYTES)
    }

    fn apply_offer(&self, encoded: &[u8]) -> anyhow::Result<()> {
        let known = self.membership.get_value();
        let mut genesis = Genesis::clone(&known.genesis);
        genesis.apply_changes(&[decode(encoded)?])?;
        anyhow::ensure!(genesis.get_epoch() > known.get_epoch());
        (self.enter_epoch)(genesis);
        Ok(())
    }
}

pub(crate) fn is_handover_call<B>(request: &Request<B>) -> bool {
    request.uri().path() == "/vatrena.v1.Handover/OfferChange"
}

#[tonic::async_trait]
impl Handover for HandoverService {
    async fn offer_change(
        &self,
        request: tonic::Request<OfferChangeRequest>,
    ) -> Result<tonic::Response<OfferChangeResponse>, Status> {
        let (encoded, epoch) = (
            &request.get_ref().change,
            self.membership.get_value().get_epoch(),
        );
        if !encoded.is_empty() {
            let mut next_start = self.verification.lock().await;
            tokio::time::sleep_until(*next_start).await;
            if self.apply_offer(encoded).is_err() {
                *next_start = tokio::time::Instant::now() + INVALID_OFFER_DELAY;
                // The cause could quote the chain id, which a stranger need not learn.
                let reason = format!("the change is not the certified end of epoch {epoch}");
                return Err(Status::invalid_argument(reason));
            }
        }
        Ok(OfferChangeResponse { epoch }.into())
    }
}
