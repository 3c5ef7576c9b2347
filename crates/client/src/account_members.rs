//! Which member holds an account. A proof of an account shows its balance, so this read has none.
//!
//! A wrong answer would make the client encrypt a payload to the wrong member. The client therefore believes
//! only its own member's validator, or a quorum of equal answers.

use foldhash::HashMap;
use parking_lot::Mutex;
use vatrena_types::{AccountId, ValidatorIndex};

use crate::{Client, NodeError, ReadError, proto::GetAccountMembersRequest, transport::RpcClient};

const MAX_CACHED_ACCOUNTS: usize = 1 << 16;

/// An account never changes its member, so no entry expires.
pub(crate) type MemberCache = Mutex<HashMap<AccountId, ValidatorIndex>>;

type Members = Vec<Option<ValidatorIndex>>;

impl Client {
    /// Returns the member of the customer account `name`, or `None` if there is no such account.
    /// The name of a settlement account needs no read.
    pub async fn find_account_member(
        &self,
        name: AccountId,
    ) -> Result<Option<ValidatorIndex>, ReadError> {
        let (group, cache) = (self.get_group(), &self.get_group().context.account_members);
        let known_member = group.get_genesis().find_settling_member(name);
        if let Some(member) = known_member.or_else(|| cache.lock().get(&name).copied()) {
            return Ok(Some(member));
        }
        let member = Box::pin(self.list_account_members(&[name])).await?[0];
        let mut members = cache.lock();
        if members.len() == MAX_CACHED_ACCOUNTS {
            members.clear();
        }
        members.extend(member.map(|member| (name, member)));
        Ok(member)
    }

    /// Returns the member of each customer account in `names`, of which there are at most [`crate::MAX_ACCOUNT_MEMBER_NAMES`].
    /// `None` holds up to a height that [`Self::get_head_height`] would have returned.
    pub async fn list_account_members(&self, names: &[AccountId]) -> Result<Members, ReadError> {
        let members = self.list_recent_members(names).await?;
        if !members.contains(&None) {
            return Ok(members);
        }
        self.raise_to_current_height().await?;
        self.list_recent_members(names).await
    }

    async fn list_recent_members(&self, names: &[AccountId]) -> Result<Members, ReadError> {
        let request = &GetAccountMembersRequest {
            names: names.iter().map(AccountId::to_string).collect(),
            minimum_height: self.get_high_water_mark(),
        };
        let get_genesis = || self.get_group().get_genesis();
        let ask_node = |mut rpc_client: RpcClient| async move {
            let indexes = rpc_client
                .get_account_members(request.clone())
                .await?
                .into_inner()
                .members;
            let member_count = get_genesis().validators.len();
            if indexes.len() != names.len()
                || indexes.iter().any(|&index| index >= member_count as i32)
            {
                return Err(NodeError::create_invalid_answer(format!(
                    "expected {} member indexes below {member_count}",
                    names.len()
                )));
            }
            Ok(indexes
                .into_iter()
                .map(|index| u16::try_from(index).ok().map(ValidatorIndex))
                .collect())
        };
        let own_member = self
            .get_group()
            .get_grant()
            .and_then(|grant| get_genesis().find_member(&grant.member));
        self.ask_quorum(own_member, ask_node).await
    }
}
