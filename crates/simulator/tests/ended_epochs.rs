//! Exhaustive check of rule E6 of `docs/epochs.md`: an epoch counts as exposed exactly if some set of
//! faults that the last committee tolerates holds a quorum of its keys.

use std::sync::Arc;

use vatrena_types::{
    BlockFields, BlockHeader, Certificate, CertifiedChange, Change, ChangeAction, Digest, Genesis,
    MemberStatus, ResultHeader, SecretKey, Signer, VoteSetting,
    testing::{TestNetwork, derive_key, extend_block, parse_account},
};

const MAX_MEMBER_COUNT: usize = 7;
const MAX_CHANGE_COUNT: u64 = 3;

/// A network, and the current voting key of each member.
struct History {
    genesis: Genesis,
    keys: Vec<SecretKey>,
}

impl History {
    /// Makes the first `voter_count` members the committee, and replaces the first `replaced_count` keys.
    /// Returns `None` if the ledger refuses that.
    fn apply_change(&self, voter_count: usize, replaced_count: usize) -> Option<Self> {
        let (mut keys, mut actions) = (self.keys.clone(), Vec::new());
        let epoch = self.genesis.get_epoch() + 1;
        for index in 0..voter_count.max(keys.len()) {
            let member = parse_account(&format!("member-{index}"));
            let create_key = || derive_key(&format!("voter-{index}-{epoch}"));
            if index == keys.len() {
                keys.push(create_key());
                actions.push(ChangeAction::AddMember {
                    member,
                    key: keys[index].get_public_key(),
                    transport_key: None,
                    admin_key: derive_key(member.as_str()).get_public_key(),
                    addresses: [0, 1, 2]
                        .map(|port| format!("127.0.0.1:{}", 7400 + 4 * index + port)),
                });
            } else if index < replaced_count {
                keys[index] = create_key();
                let key = keys[index].get_public_key();
                actions.push(ChangeAction::SetValidatorKey { member, key });
            }
            let status = match index < voter_count {
                true => MemberStatus::Active,
                false => MemberStatus::Suspended,
            };
            actions.push(ChangeAction::SetStatus { member, status });
        }
        let change = Change {
            chain_id: self.genesis.compute_chain_id(),
            epoch,
            expires_at_ms: u64::MAX,
            actions,
        };
        self.genesis.preview_change(&change).ok()?;
        let mut genesis = self.genesis.clone();
        (genesis.apply_changes(&[Arc::new(self.certify_change(change))])).unwrap();
        Some(Self { genesis, keys })
    }

    fn certify_change(&self, change: Change) -> CertifiedChange {
        let committee = Arc::new(self.genesis.build_committee());
        let block = extend_block(&BlockHeader::create_genesis(&committee), &[]);
        let boundary = BlockHeader::new(BlockFields {
            child_setting: VoteSetting::EndOfEpoch {
                height: block.height,
                change: change.compute_digest(),
            },
            ..BlockFields::clone(&block)
        });
        let statement = ResultHeader {
            height: boundary.height,
            block_hash: boundary.get_hash(),
            timestamp_ms: 0,
            results_root: Digest::ZERO,
        };
        let signatures = (self.keys.iter().take(committee.get_quorum()))
            .map(|key| Signer::new(committee.clone(), key.clone()).unwrap())
            .map(|signer| (signer.get_index(), signer.sign_statement(&statement)))
            .collect();
        CertifiedChange {
            change,
            boundary,
            certificate: Arc::new(Certificate {
                statement,
                signatures,
            }),
        }
    }

    /// Tries every set of at most f voters. Returns the epochs of which one is a quorum, newest first.
    fn find_signable_epochs(&self) -> Vec<u64> {
        let committee = self.genesis.build_committee();
        let voters = &self.keys[..committee.get_voter_count()];
        let is_tolerated = |mask: &u32| mask.count_ones() as usize <= committee.get_fault_limit();
        let epochs = committee.iter_epochs().filter(|epoch| {
            let voter_mask: u32 = (voters.iter().enumerate())
                .filter(|(_, key)| epoch.find_validator(&key.get_public_key()).is_some())
                .map(|(index, _)| 1 << index)
                .sum();
            ((0..1 << voters.len()).filter(is_tolerated))
                .any(|faults| (faults & voter_mask).count_ones() as usize >= epoch.get_quorum())
        });
        epochs.map(|epoch| epoch.get_epoch()).collect()
    }

    /// Checks this history and its extensions, and counts the safe and the exposed ones.
    fn check_histories(&self, counts: &mut [usize; 2]) {
        let exposed = self.genesis.iter_exposed_epochs(&self.genesis);
        let exposed_epochs = Vec::from_iter(exposed.map(Genesis::get_epoch));
        assert_eq!(
            exposed_epochs,
            self.find_signable_epochs(),
            "{:#?}",
            self.genesis.list_changes(0)
        );
        counts[usize::from(!exposed_epochs.is_empty())] += 1;
        if self.genesis.get_epoch() == MAX_CHANGE_COUNT {
            return;
        }
        for voter_count in 1..=MAX_MEMBER_COUNT {
            (0..=voter_count / 2)
                .filter_map(|replaced_count| self.apply_change(voter_count, replaced_count))
                .for_each(|next| next.check_histories(counts));
        }
    }
}

#[test]
fn epoch_is_exposed_exactly_if_tolerated_faults_hold_a_quorum_of_its_keys() {
    let mut counts = [0; 2];
    for founder_count in 1..=MAX_MEMBER_COUNT {
        let keys = (0..founder_count).map(|index| derive_key(&format!("validator-{index}")));
        let history = History {
            genesis: TestNetwork::new(founder_count).genesis,
            keys: keys.collect(),
        };
        history.check_histories(&mut counts);
    }
    assert!(counts.iter().all(|&count| count > 1_000), "{counts:?}");
}
