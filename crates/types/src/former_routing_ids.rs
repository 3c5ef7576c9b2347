//! The routing ids that members have lost. A message about an earlier payment may still quote them.

use crate::{AccountId, Directory, MAX_DIRECTORY_BYTES, MemberProfile, RoutingId, ValidatorIndex};

/// It has the form of a directory, so that the member record of release 0.6.0 can store it. Only the members that
/// have lost an id have a profile, and their ids may overlap. A profile without ids stands for every id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FormerRoutingIds(pub Directory);

impl FormerRoutingIds {
    /// The member whose record holds them, from protocol version 3 on.
    pub const HOLDER: ValidatorIndex = ValidatorIndex(1);

    /// Adds the ids that a member has in `previous`, and not in `next`. Above [`MAX_DIRECTORY_BYTES`], it empties
    /// the longest list, which only adds former owners.
    pub fn record_losses(&mut self, previous: &Directory, next: &Directory) {
        let profiles = &mut self.0.members;
        for old in &previous.members {
            let new = next.members.iter().find(|new| new.name == old.name);
            let is_lost = |id: &&RoutingId| new.is_none_or(|new| !new.is_agent(id));
            for id in old.routing_ids.iter().filter(is_lost) {
                match profiles.iter_mut().find(|profile| profile.name == old.name) {
                    Some(profile) if profile.routing_ids.is_empty() || profile.is_agent(id) => {}
                    Some(profile) => profile.routing_ids.push(id.clone()),
                    None => profiles.push(MemberProfile {
                        routing_ids: vec![id.clone()],
                        ..MemberProfile::new(old.name)
                    }),
                }
            }
        }
        while crate::encode(&*profiles).len() > MAX_DIRECTORY_BYTES
            && let Some(longest) = (profiles.iter_mut().map(|profile| &mut profile.routing_ids))
                .filter(|ids| !ids.is_empty())
                .max_by_key(|ids| ids.len())
        {
            longest.clear();
        }
    }

    /// Iterates over the members that may have had `agent`, its head office or one of its branches.
    pub fn iter_owners(&self, agent: &RoutingId) -> impl Iterator<Item = AccountId> {
        let profiles = self.0.members.iter().filter(|profile| {
            profile.routing_ids.is_empty()
                || (profile.routing_ids.iter())
                    .any(|id| id.covers_agent(agent) || agent.covers_agent(id))
        });
        profiles.map(|profile| profile.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::parse_account;

    #[test]
    fn former_owner_is_kept_beyond_the_size_limit() {
        let (name, mut former_ids) = (parse_account("bank-a"), FormerRoutingIds::default());
        let create_id = |number: u32| format!("{number:035}").parse::<RoutingId>().unwrap();
        for round in 0..3 {
            let members = vec![MemberProfile {
                routing_ids: (round * 1_000..(round + 1) * 1_000)
                    .map(create_id)
                    .collect(),
                ..MemberProfile::new(name)
            }];
            former_ids.record_losses(&Directory { members }, &Directory::default());
            assert!(crate::encode(&former_ids.0).len() <= MAX_DIRECTORY_BYTES);
            assert!(former_ids.iter_owners(&create_id(0)).eq([name]));
            let has_unused_id = former_ids.iter_owners(&create_id(9_999)).eq([name]);
            assert_eq!(has_unused_id, round > 0);
        }
    }
}
