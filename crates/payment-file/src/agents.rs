//! The banks that a row names, and the members that they are.

use vatrena_types::{AccountId, Directory, RoutingId};

use crate::problems::{ReasonCode, Refusal};

/// Each agent has any number of ids, such as a BIC and a routing number. It is absent if it has none.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Agents {
    pub debtor: Vec<RoutingId>,
    pub creditor: Vec<RoutingId>,
    pub instructing: Vec<RoutingId>,
    pub instructed: Vec<RoutingId>,
    /// Those ids of the first two that have the shape of a BIC, and are stated as another kind of id.
    pub proprietary: Vec<RoutingId>,
}

/// The name of the member that each agent is, and the id by which the directory knows it.
#[derive(Debug, Default)]
pub struct ResolvedAgents {
    pub debtor: Option<(AccountId, RoutingId)>,
    pub creditor: Option<(AccountId, RoutingId)>,
}

impl Agents {
    pub(crate) fn into_option(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }

    /// Finds the debtor agent and the creditor agent among the members. A side with an error is absent,
    /// and adds to `refusals`.
    ///
    /// The instructing and the instructed agent may be a clearing system. If one is a member, it must
    /// be the debtor agent or the creditor agent respectively, since no payment passes a third member.
    pub fn resolve_members(
        &self,
        directory: &Directory,
        refusals: &mut Vec<Refusal>,
    ) -> ResolvedAgents {
        let resolve_side = |role: &str, ids: &[RoutingId], relay_ids: &[RoutingId], code| {
            let find_member = |id: &RoutingId| Some((directory.find_agent(id)?.name, id.clone()));
            if let [id, ..] = ids
                && !ids.iter().any(|id| find_member(id).is_some())
            {
                let message = format_args!("{role} agent {id} is not a member of the network");
                return Err(ReasonCode::with_message(code, message));
            }
            let mut members = ids.iter().chain(relay_ids).filter_map(find_member);
            let first = members.next();
            if let Some((name, id)) = &first
                && let Some((other_name, other_id)) = members.find(|(other, _)| other != name)
            {
                return Err(ReasonCode::IncorrectBankIdentifier.with_message(format_args!(
                    "the {role} side names two members: {id} is {name}, and {other_id} is {other_name}"
                )));
            }
            // The directory may lack a member's BIC, but one that it lists rules out any other.
            let is_bic = |id: &RoutingId| RoutingId::parse_bic(id.as_str()).is_ok();
            if let Some((name, id)) = &first
                && let Some(profile) = directory.find_agent(id)
                && profile.routing_ids.iter().any(is_bic)
                && let Some(bic) = ids.iter().find(|id| {
                    is_bic(id) && !self.proprietary.contains(id) && !profile.is_agent(id)
                })
            {
                return Err(
                    ReasonCode::IncorrectBankIdentifier.with_message(format_args!(
                        "{role} agent {id} is {name}, but {bic} is not a BIC of that member"
                    )),
                );
            }
            Ok(first)
        };
        let mut record_refusal = |refusal| {
            refusals.push(refusal);
            None
        };
        ResolvedAgents {
            debtor: resolve_side(
                "debtor",
                &self.debtor,
                &self.instructing,
                ReasonCode::DebtorBankNotRegistered,
            )
            .unwrap_or_else(&mut record_refusal),
            creditor: resolve_side(
                "creditor",
                &self.creditor,
                &self.instructed,
                ReasonCode::CreditorBankNotRegistered,
            )
            .unwrap_or_else(&mut record_refusal),
        }
    }
}
