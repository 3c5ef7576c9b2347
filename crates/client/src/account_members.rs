//! Which member holds an account. A proof of an account shows its balance, so this read has none.
//!
//! A wrong answer would make the client encrypt a payload to the wrong member. The client therefore believes
//! only its own member's validator, or a quorum of equal answers.

use std::time::Duration;

use foldhash::HashMap;
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use vatrena_types::{AccountId, ValidatorIndex};

use crate::{
    Client, NodeError, NodeIndex, ReadError, error::Denials, proto::GetAccountMembersRequest,
    witnesses::Witnesses,
};

/// The most names in one call of `GetAccountMembers`.
pub const MAX_ACCOUNT_MEMBER_NAMES: usize = 2_048;
const MAX_CACHED_ACCOUNTS: usize = 1 << 16;
/// How long the own member's validator is asked alone, and the pause before a node is asked again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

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

    /// Returns the member of each customer account in `names`, of which there are at most [`MAX_ACCOUNT_MEMBER_NAMES`].
    pub async fn list_account_members(&self, names: &[AccountId]) -> Result<Members, ReadError> {
        let client = self.get_committee_client().unwrap_or(self);
        let (group, deadline) = (client.get_group(), client.compute_deadline());
        let ask_node = |node_index, delay| async move {
            sleep(delay).await;
            (node_index, client.request_members(node_index, names).await)
        };
        let own_node = group
            .get_grant()
            .and_then(|grant| group.get_genesis().find_member(&grant.member))
            .map(NodeIndex::from);
        let mut calls = FuturesUnordered::from_iter(
            own_node.map(|node_index| ask_node(node_index, Duration::ZERO)),
        );
        let (mut asked_count, mut fan_out_at) =
            (0, Instant::now() + REPEAT_INTERVAL * calls.len() as u32);
        let (mut answers, mut denials) = (Vec::<(Members, Witnesses)>::new(), Denials::default());
        let mut failure = (client.get_preferred_validator(), NodeError::NoAnswer);
        while Instant::now() < deadline {
            let (node_index, result) = tokio::select! {
                Some(answer) = calls.next() => answer,
                () = sleep_until(fan_out_at.min(deadline)) => {
                    // A change may have added nodes.
                    let new_nodes = asked_count..group.iter_nodes().end;
                    (asked_count, fan_out_at) = (new_nodes.end, Instant::now() + REPEAT_INTERVAL);
                    calls.extend(new_nodes.filter(|&index| Some(index) != own_node).map(|index| ask_node(index, Duration::ZERO)));
                    continue;
                }
            };
            match result {
                Ok(members) if Some(node_index) == own_node => return Ok(members),
                Ok(members) => {
                    let index = answers
                        .iter()
                        .position(|(other, _)| *other == members)
                        .unwrap_or_else(|| {
                            answers.push((members, Witnesses::default()));
                            answers.len() - 1
                        });
                    answers[index].1.add_node(group, node_index);
                    if answers[index].1.has_quorum(group) {
                        return Ok(answers.swap_remove(index).0);
                    }
                }
                Err(error) => {
                    if let Some(denial) = denials.record_error(group, node_index, &error) {
                        failure = (node_index, denial);
                        break;
                    }
                    (failure, fan_out_at) = ((node_index, error), Instant::now());
                }
            }
            calls.push(ask_node(node_index, REPEAT_INTERVAL));
        }
        Err(ReadError {
            timeout: self.get_timeout(),
            validator_index: failure.0,
            last_error: failure.1,
        })
    }

    async fn request_members(
        &self,
        node_index: NodeIndex,
        names: &[AccountId],
    ) -> Result<Members, NodeError> {
        let group = self.get_group();
        group.context.get_endpoint(node_index)?;
        let connection = group.get_read_connection(node_index, Instant::now());
        let request = GetAccountMembersRequest {
            names: names.iter().map(AccountId::to_string).collect(),
            minimum_height: self.get_high_water_mark(),
        };
        let response = connection
            .get_rpc_client()
            .await?
            .get_account_members(request)
            .await?;
        let (indexes, member_count) = (
            response.into_inner().members,
            group.get_genesis().validators.len(),
        );
        if indexes.len() != names.len() || indexes.iter().any(|&index| index >= member_count as i32)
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
    }
}
