//! Tells a payer which members hold its payees' accounts, and nothing else about them.

use std::sync::Arc;

use tonic::Status;
use vatrena_client::{MAX_ACCOUNT_MEMBER_NAMES, Scope, proto};
use vatrena_types::{AccountId, Height, NameError, Role};

use crate::reads::Read;

const ABSENT: i32 = -1;
/// Bounds how long one call keeps the executor from the ledger.
const NAMES_PER_LOCK: usize = 64;

impl Read<'_> {
    pub async fn read_account_members(
        &self,
        request: &proto::GetAccountMembersRequest,
    ) -> Result<proto::GetAccountMembersResponse, Status> {
        if !self.principal.has_scope(Scope::Submit) && !self.principal.has_scope(Scope::ReadAll) {
            return Err(self.principal.deny_read("the members of accounts"));
        }
        let name_count = request.names.len();
        if name_count > MAX_ACCOUNT_MEMBER_NAMES {
            return Err(Status::invalid_argument(format!(
                "names has {name_count} entries, expected at most {MAX_ACCOUNT_MEMBER_NAMES}"
            )));
        }
        let names: Result<Arc<[AccountId]>, NameError> =
            request.names.iter().map(|name| name.parse()).collect();
        let names = names.map_err(|error| Status::invalid_argument(error.to_string()))?;
        let mut members = self.look_up_members(names.clone()).await?;
        if members.contains(&ABSENT) {
            self.wait_for_certification(Height(request.minimum_height))
                .await?;
            members = self.look_up_members(names).await?;
        }
        Ok(proto::GetAccountMembersResponse { members })
    }

    async fn look_up_members(&self, names: Arc<[AccountId]>) -> Result<Vec<i32>, Status> {
        let read = self.api.read_pool.run_read(self.principal, move |api, _| {
            let mut members = Vec::with_capacity(names.len());
            for chunk in names.chunks(NAMES_PER_LOCK) {
                api.settlements.read_ledger(|ledger| {
                    members.extend(chunk.iter().map(|name| {
                        match ledger.find_account(name).map(|(_, account)| account.role) {
                            Some(Role::Customer { member, .. }) => i32::from(member.0),
                            _ => ABSENT,
                        }
                    }));
                });
            }
            Ok(members)
        });
        read.await
    }
}
