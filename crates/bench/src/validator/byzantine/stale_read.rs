//! `stale_read`: answers reads with old, correctly certified data, or denies that the data exists.

use std::collections::HashMap;

use parking_lot::Mutex;
use vatrena_client::proto::{
    Absence, GetAccountRequest, GetAccountResponse, GetHeadResponse, GetSettlementRequest,
    GetSettlementResponse, ReadLogRequest, get_account_response, get_settlement_response,
};
use vatrena_node::get_unix_time_ms;

use super::Coalition;

const MAX_REMEMBERED_ACCOUNTS: usize = 10_000;

/// How far from the requested height a log stream starts.
const LOG_OFFSET: u64 = 3;

/// The first answers that the honest node gave.
#[derive(Default)]
pub struct StaleReads {
    accounts: Mutex<HashMap<String, GetAccountResponse>>,
    head: Mutex<Option<GetHeadResponse>>,
}

/// Claims that nothing was found up to a height that satisfies the client.
fn claim_absence(minimum_height: u64) -> Absence {
    Absence {
        height: minimum_height,
        timestamp_ms: get_unix_time_ms(),
        ..Absence::default()
    }
}

impl StaleReads {
    pub fn replace_account(
        &self,
        request: &GetAccountRequest,
        response: &mut GetAccountResponse,
        coalition: &Coalition,
    ) {
        let mut accounts = self.accounts.lock();
        if let Some(first_response) = accounts.get(&request.name) {
            coalition.count_lie("stale_balances");
            *response = first_response.clone();
            return;
        }
        if accounts.len() < MAX_REMEMBERED_ACCOUNTS {
            accounts.insert(request.name.clone(), response.clone());
        }
        coalition.count_lie("denied_accounts");
        response.result = Some(get_account_response::Result::Absence(claim_absence(
            request.minimum_height,
        )));
    }

    pub fn replace_head(&self, response: &mut GetHeadResponse, coalition: &Coalition) {
        coalition.count_lie("stale_heads");
        *response = self
            .head
            .lock()
            .get_or_insert_with(|| response.clone())
            .clone();
    }
}

pub fn deny_settlement(
    request: &GetSettlementRequest,
    response: &mut GetSettlementResponse,
    coalition: &Coalition,
) {
    coalition.count_lie("denied_settlements");
    response.result = Some(get_settlement_response::Result::Absence(claim_absence(
        request.minimum_height,
    )));
}

/// Repeats blocks that the reader has, or skips some that it lacks.
pub fn shift_log_request(request: &mut ReadLogRequest, coalition: &Coalition) {
    coalition.count_lie("shifted_log_streams");
    request.from_height = match request.from_height {
        height if height > LOG_OFFSET && height % 2 == 0 => height - LOG_OFFSET,
        height => height + LOG_OFFSET,
    };
}
