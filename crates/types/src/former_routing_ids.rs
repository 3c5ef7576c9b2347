//! The routing ids that members have lost. A message about an earlier payment may still quote them.

use crate::{
    AccountId, Directory, Genesis, MAX_DIRECTORY_BYTES, MemberProfile, MemberRecord,
    ProtocolVersion, RoutingId, Rules, ValidatorIndex,
};

impl Rules {
    /// Returns whether a directory can only append routing ids; see [`FormerRoutingIds::check_growth`].
    pub fn has_permanent_routing_ids(&self) -> bool {
        self.get_base_version() >= ProtocolVersion::VERSION_4
    }
}

/// Why a directory would change the meaning of a routing id.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RoutingIdError {
    #[error(
        "{member} has routing id {id} at index {index}, and must keep it there; new ids go at the end of the list"
    )]
    Removed {
        member: AccountId,
        id: RoutingId,
        index: usize,
    },
    #[error(
        "{member} cannot get routing id {id}, since {owner} has or had that id, its head office or a branch of it"
    )]
    Taken {
        member: AccountId,
        id: RoutingId,
        owner: AccountId,
    },
}

/// It has the form of a directory, so that the member record of release 0.6.0 can store it. Only the members that
/// have lost an id have a profile, and their ids may overlap. A profile without ids stands for every id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FormerRoutingIds(pub Directory);

impl FormerRoutingIds {
    /// The member whose record holds them, from protocol version 3 on.
    pub const HOLDER: ValidatorIndex = ValidatorIndex(1);

    /// Returns the ids that `record`, which is that of [`Self::HOLDER`], stores.
    pub fn from_record(record: Option<&MemberRecord>) -> Self {
        Self((record.and_then(|record| record.directory.clone())).unwrap_or_default())
    }

    /// Adds the ids that the members have lost between the genesis file and `directory`. The ledger has recorded no
    /// loss before protocol version 3.
    #[must_use]
    pub fn add_genesis_losses(mut self, genesis: &Genesis, directory: &Directory) -> Self {
        self.record_losses(&genesis.get_directory().unwrap_or_default(), directory);
        self
    }

    /// Fails unless `next` only appends ids to those of `previous`, and no other member has or had a new one. The
    /// order counts, since a message names a member by its first id.
    pub fn check_growth(
        &self,
        previous: &Directory,
        next: &Directory,
    ) -> Result<(), RoutingIdError> {
        fn get_ids(directory: &Directory, member: AccountId) -> &[RoutingId] {
            let profile = directory
                .members
                .iter()
                .find(|profile| profile.name == member);
            profile.map_or(&[], |profile| &profile.routing_ids)
        }
        for &MemberProfile {
            name: member,
            ref routing_ids,
            ..
        } in &previous.members
        {
            let (next_ids, mut ids) = (
                get_ids(next, member),
                routing_ids.iter().cloned().enumerate(),
            );
            if let Some((index, id)) = ids.find(|(index, id)| next_ids.get(*index) != Some(id)) {
                return Err(RoutingIdError::Removed { member, id, index });
            }
        }
        for &MemberProfile {
            name: member,
            ref routing_ids,
            ..
        } in &next.members
        {
            for id in &routing_ids[get_ids(previous, member).len()..] {
                let mut owners = previous.iter_owners(id).chain(self.iter_owners(id));
                if let Some(owner) = owners.find(|&owner| owner != member) {
                    let id = id.clone();
                    return Err(RoutingIdError::Taken { member, id, owner });
                }
            }
        }
        Ok(())
    }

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
                || (profile.routing_ids.iter()).any(|id| id.overlaps_id(agent))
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
