//! The searches of a directory that execution makes. A directory can have thousands of ids and prefixes, and a
//! quota counts only the bytes of a transaction, so these must not take linear time.

use std::collections::BTreeMap;

use crate::directory::check_owner;
use crate::{AccountId, Directory, OwnershipError, RoutingId, ValidatorIndex};

/// The length of a prefix, and one bit for each `?` in it.
type PrefixShape = (usize, u64);
/// In upper case, with a zero for each `?` and after the end.
type MaskedName = [u8; AccountId::MAX_LENGTH];

fn mask_name(name: &[u8], (length, wildcard_bits): PrefixShape) -> MaskedName {
    std::array::from_fn(
        |index| match index < length && wildcard_bits >> index & 1 == 0 {
            true => name[index].to_ascii_uppercase(),
            false => 0,
        },
    )
}

/// A directory with one profile per validator, in their order.
#[derive(Debug, Clone)]
pub struct IndexedDirectory {
    directory: Directory,
    /// By member, sorted.
    routing_ids: Vec<Vec<RoutingId>>,
    /// With the index of the first profile that has each.
    prefixes: BTreeMap<PrefixShape, BTreeMap<MaskedName, usize>>,
}

impl IndexedDirectory {
    pub fn new(directory: Directory) -> Self {
        let (mut routing_ids, mut prefixes) = (Vec::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (profile_index, profile) in directory.members.iter().enumerate() {
            routing_ids.push(profile.routing_ids.clone());
            routing_ids[profile_index].sort_unstable();
            for prefix in &profile.account_prefixes {
                let bytes = prefix.as_str().as_bytes();
                let wildcard_bits =
                    (bytes.iter().rev()).fold(0, |bits, &byte| bits << 1 | u64::from(byte == b'?'));
                let shape = (bytes.len(), wildcard_bits);
                let owners = prefixes.entry(shape).or_default();
                owners
                    .entry(mask_name(bytes, shape))
                    .or_insert(profile_index);
            }
        }
        Self {
            directory,
            routing_ids,
            prefixes,
        }
    }

    #[inline]
    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Like [`crate::MemberProfile::is_agent`].
    pub fn is_agent(&self, member: ValidatorIndex, agent: &RoutingId) -> bool {
        let ids = &self.routing_ids[member];
        let has_id = |text: &str| ids.binary_search_by(|id| id.as_str().cmp(text)).is_ok();
        has_id(agent.as_str()) || (agent.split_branch_code()).is_some_and(|(bic, _)| has_id(bic))
    }

    /// Like [`Directory::check_ownership`].
    pub fn check_ownership(
        &self,
        member: AccountId,
        account: AccountId,
    ) -> Result<(), OwnershipError> {
        let name = account.as_bytes();
        let owner = self.directory.find_settling_profile(&account).or_else(|| {
            let shapes =
                (self.prefixes.iter()).take_while(|((length, _), _)| *length <= name.len());
            let indexes = shapes.filter_map(|(&shape, owners)| owners.get(&mask_name(name, shape)));
            Some(&self.directory.members[*indexes.min()?])
        });
        check_owner(owner, member, account)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::MemberProfile;

    const AGENT_PATTERN: &str = "BANKD[E1]F[FG](XXX|00[12])?";

    proptest! {
        #[test]
        fn agrees_with_the_linear_searches(
            profiles in vec((vec(AGENT_PATTERN, 0..4), vec("[aB?][Ab1?]{0,4}", 0..4)), 3),
            agents in vec(AGENT_PATTERN, 8),
            names in vec("[aAbB][aAbB1]{0,5}|m[0-3]\\.EUR|[ab]{2}11[ab]{11,30}", 20),
        ) {
            let members = profiles.iter().enumerate().map(|(index, (ids, prefixes))| MemberProfile {
                routing_ids: ids.iter().map(|id| id.parse().unwrap()).collect(),
                account_prefixes: prefixes.iter().map(|prefix| prefix.parse().unwrap()).collect(),
                ..MemberProfile::new(format!("m{index}").parse().unwrap())
            });
            let directory = Directory { members: members.collect() };
            let indexed = IndexedDirectory::new(directory.clone());
            for (index, profile) in directory.members.iter().enumerate() {
                for agent in agents.iter().map(|agent| agent.parse().unwrap()) {
                    let member = ValidatorIndex::from_usize(index);
                    prop_assert_eq!(indexed.is_agent(member, &agent), profile.is_agent(&agent));
                }
                for account in names.iter().map(|name| name.parse().unwrap()) {
                    let expected = directory.check_ownership(profile.name, account);
                    prop_assert_eq!(indexed.check_ownership(profile.name, account), expected);
                }
            }
        }
    }
}
