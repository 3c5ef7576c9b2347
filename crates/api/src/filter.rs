//! The hook through which a test harness makes the API misbehave.

use tonic::Status;
use vatrena_proto::{
    GetAccountRequest, GetAccountResponse, GetFeedResponse, GetHeadResponse, GetSettlementRequest,
    GetSettlementResponse, ReadLogRequest, ReadLogResponse, SubmitResponse,
};
use vatrena_types::Transaction;

/// Sees every request and response of the API. It runs on the API threads and must not block.
/// Every default method changes nothing.
pub trait ApiFilter: Send + Sync {
    fn filter_submission(&self, transaction: Transaction) -> Option<Transaction> {
        Some(transaction)
    }

    /// Clearing `response.event` withholds the answer.
    fn filter_submit_response(&self, _response: &mut SubmitResponse) {}

    fn filter_settlement(
        &self,
        _request: &GetSettlementRequest,
        _result: &mut Result<GetSettlementResponse, Status>,
    ) {
    }

    fn filter_account(
        &self,
        _request: &GetAccountRequest,
        _result: &mut Result<GetAccountResponse, Status>,
    ) {
    }

    fn filter_feed(&self, _result: &mut Result<GetFeedResponse, Status>) {}

    fn filter_head(&self, _result: &mut Result<GetHeadResponse, Status>) {}

    fn filter_log_request(&self, _request: &mut ReadLogRequest) {}

    fn filter_log_response(&self, _response: &mut ReadLogResponse) {}
}
