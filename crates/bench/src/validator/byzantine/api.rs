//! Routes the client API through the current behavior.

use std::sync::Arc;

use tonic::Status;
use vatrena_api::ApiFilter;
use vatrena_client::proto::{
    GetAccountRequest, GetAccountResponse, GetFeedResponse, GetHeadResponse, GetSettlementRequest,
    GetSettlementResponse, ReadLogRequest,
};
use vatrena_types::Transaction;

use super::stale_read::{self, StaleReads};
use super::{Adversary, Coalition, censor};
use crate::workload::Behavior;

pub struct ApiSwitch {
    adversary: Adversary,
    stale_reads: StaleReads,
}

impl ApiSwitch {
    pub fn new(adversary: Adversary) -> Self {
        Self {
            adversary,
            stale_reads: StaleReads::default(),
        }
    }

    fn find_coalition(&self, behavior: Behavior) -> Option<Arc<Coalition>> {
        self.adversary
            .get_coalition()
            .filter(|coalition| coalition.behavior == behavior)
    }
}

impl ApiFilter for ApiSwitch {
    fn filter_submission(&self, transaction: Transaction) -> Option<Transaction> {
        match self.adversary.get_coalition() {
            Some(coalition) if coalition.behavior == Behavior::Censor => {
                censor::filter_submission(transaction, &coalition)
            }
            Some(coalition)
                if matches!(coalition.behavior, Behavior::Silent | Behavior::FreeRide) =>
            {
                coalition.count_lie("ignored_submissions");
                None
            }
            _ => Some(transaction),
        }
    }

    fn filter_settlement(
        &self,
        request: &GetSettlementRequest,
        result: &mut Result<GetSettlementResponse, Status>,
    ) {
        if let (Some(coalition), Ok(response)) = (self.find_coalition(Behavior::StaleRead), result)
        {
            stale_read::deny_settlement(request, response, &coalition);
        }
    }

    fn filter_account(
        &self,
        request: &GetAccountRequest,
        result: &mut Result<GetAccountResponse, Status>,
    ) {
        if let (Some(coalition), Ok(response)) = (self.find_coalition(Behavior::StaleRead), result)
        {
            self.stale_reads
                .replace_account(request, response, &coalition);
        }
    }

    fn filter_feed(&self, result: &mut Result<GetFeedResponse, Status>) {
        if let (Some(coalition), Ok(page)) = (self.find_coalition(Behavior::StaleRead), result)
            && page.entries.pop().is_some()
        {
            coalition.count_lie("omitted_feed_entries");
        }
    }

    fn filter_head(&self, result: &mut Result<GetHeadResponse, Status>) {
        if let (Some(coalition), Ok(response)) = (self.find_coalition(Behavior::StaleRead), result)
        {
            self.stale_reads.replace_head(response, &coalition);
        }
    }

    fn filter_log_request(&self, request: &mut ReadLogRequest) {
        if let Some(coalition) = self.find_coalition(Behavior::StaleRead) {
            stale_read::shift_log_request(request, &coalition);
        }
    }
}
