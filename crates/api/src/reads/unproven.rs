//! The reads that have no proof, so that a client compares the answers of a quorum.

use std::sync::Arc;

use tonic::Status;
use vatrena_proto::{self as proto, MAX_ACCOUNT_MEMBER_NAMES, Scope};
use vatrena_types::{AccountId, Digest, Height, NameError, Role, decode, encode};

use crate::reads::call::Read;
use crate::transport::buffers::{Charge, ConnectionBuffers};

const ABSENT: i32 = -1;
/// Bounds how long one call keeps the executor from the ledger.
const NAMES_PER_LOCK: usize = 64;

/// In memory, a name takes up to twelve times its encoding, so a call that waits keeps only that.
struct EncodedNames {
    bytes: Box<[u8]>,
    /// A queued read outlasts the charge of a cancelled stream.
    _charge: Charge,
}

impl Read<'_> {
    pub async fn read_account_members(
        &self,
        request: proto::GetAccountMembersRequest,
        buffers: &Arc<ConnectionBuffers>,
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
        let names: Result<Vec<AccountId>, NameError> =
            request.names.into_iter().map(|name| name.parse()).collect();
        let bytes = encode(&names.map_err(|error| Status::invalid_argument(error.to_string()))?);
        let names = Arc::new(EncodedNames {
            _charge: Charge::new(buffers, bytes.len()),
            bytes: bytes.into(),
        });
        let members = Some(self.look_up_members(names.clone()).await?);
        let members = match members.filter(|members| !members.contains(&ABSENT)) {
            Some(members) => members,
            None => {
                self.wait_for_certification(Height(request.minimum_height))
                    .await?;
                self.look_up_members(names).await?
            }
        };
        Ok(proto::GetAccountMembersResponse { members })
    }

    pub async fn read_balance_sample(
        &self,
        request: &proto::GetBalanceSampleRequest,
    ) -> Result<proto::GetBalanceSampleResponse, Status> {
        let name: AccountId = request
            .name
            .parse()
            .map_err(|error: NameError| Status::invalid_argument(error.to_string()))?;
        let block_hash = request.block_hash[..].try_into().map(Digest);
        let block_hash =
            block_hash.map_err(|_| Status::invalid_argument("block_hash must have 32 bytes"))?;
        let height = Height(request.height);
        let read = self
            .api
            .read_pool
            .run_read(self.principal, move |api, principal| {
                if !api
                    .settlements
                    .read_ledger(|ledger| principal.can_read_own(ledger, &name))
                {
                    return Err(principal.deny_read(format_args!("account {name}")));
                }
                let balance = api
                    .settlements
                    .find_balance_sample(height, block_hash, name);
                balance.ok_or_else(|| {
                    Status::not_found(format!("no sample of {name} after block {height}"))
                })
            });
        Ok(proto::GetBalanceSampleResponse {
            balance: read.await?,
        })
    }

    async fn look_up_members(&self, encoded: Arc<EncodedNames>) -> Result<Vec<i32>, Status> {
        let read = self.api.read_pool.run_read(self.principal, move |api, _| {
            let names: Vec<AccountId> = decode(&encoded.bytes).expect("the call has encoded them");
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
