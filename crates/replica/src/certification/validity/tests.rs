use std::time::Duration;

use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _};
use vatrena_types::{
    BlockFields, BlockHeader, ChangeAction, Digest, Height, Signer, ValidatorIndex,
    testing::{TestNetwork, extend_block},
};

use super::{statement::MAX_EXCLUDED_HEIGHTS, *};

const BLOCK_INTERVAL: Duration = Duration::from_millis(50);

/// The header at each height, from 0.
struct Chain(Vec<BlockHeader>);

impl Chain {
    fn new(network: &TestNetwork, block_count: u64) -> Self {
        let mut headers = vec![BlockHeader::create_genesis(&network.committee)];
        for _ in 0..block_count {
            let parent = headers.last().unwrap();
            headers.push(BlockHeader::new(BlockFields {
                timestamp_ms: parent.timestamp_ms + BLOCK_INTERVAL.as_millis() as u64,
                ..BlockFields::clone(&extend_block(parent, &[]))
            }));
        }
        Self(headers)
    }

    fn get_header(&self, height: u64) -> &BlockHeader {
        &self.0[height as usize]
    }

    fn create_statement(&self, first_height: u64, last_height: u64) -> ValidityStatement {
        ValidityStatement {
            first_height: Height(first_height),
            last_height: Height(last_height),
            last_hash: self.get_header(last_height).get_hash(),
            excluded_heights: Vec::new(),
        }
    }

    fn update_tracker(
        &self,
        tracker: &mut ValidityTracker,
        (executed_height, linked_height): (u64, u64),
    ) {
        let progress = ValidityProgress {
            executed_height: Height(executed_height),
            linked_height: Height(linked_height),
        };
        tracker.update_blocks(progress, |height| {
            Some(self.get_header(height.0).get_hash())
        });
    }

    /// Returns whether `tracker`, which has all headers, skips the first block.
    fn skips_first_block(&self, tracker: &mut ValidityTracker) -> bool {
        if !tracker.pending_blocks.contains_key(&Height(1)) {
            tracker.begin_block(self.get_header(1));
        }
        self.update_tracker(tracker, (0, self.0.len() as u64 - 1));
        tracker.is_known_valid(Height(1))
    }
}

fn sign_message(signer: &Signer, statement: &ValidityStatement) -> ValidityMessage {
    ValidityMessage::decode(&statement.sign_message(signer)).unwrap()
}

fn add_statements(
    tracker: &mut ValidityTracker,
    signers: &[Signer],
    statement: &ValidityStatement,
) {
    for signer in signers {
        tracker.add_message(signer.get_index(), sign_message(signer, statement));
    }
}

#[test]
fn block_is_skipped_with_the_statements_of_a_quorum_of_others_and_no_fewer() {
    for (validator_count, quorum) in [(3, 2), (4, 3), (7, 4), (64, 33)] {
        let network = TestNetwork::new(validator_count);
        let (chain, signers) = (Chain::new(&network, 5), &network.signers);
        let mut tracker = ValidityTracker::new(Some(&signers[0]));
        // Neither the own statement nor a repeated one counts.
        for last_height in 1..=5 {
            let statement = chain.create_statement(1, last_height);
            add_statements(&mut tracker, &signers[..quorum], &statement);
        }
        assert!(!chain.skips_first_block(&mut tracker));
        let statement = chain.create_statement(1, 2);
        add_statements(&mut tracker, &signers[quorum..=quorum], &statement);
        assert!(chain.skips_first_block(&mut tracker));
    }
}

#[test]
fn follower_and_validator_with_one_peer_skip_nothing() {
    let network = TestNetwork::new(2);
    let chain = Chain::new(&network, 5);
    for signer in [None, Some(&network.signers[0])] {
        let mut tracker = ValidityTracker::new(signer);
        add_statements(
            &mut tracker,
            &network.signers,
            &chain.create_statement(1, 5),
        );
        assert!(!chain.skips_first_block(&mut tracker));
    }
}

#[test]
fn statement_counts_only_with_its_signature_the_own_hash_and_the_height() {
    let network = TestNetwork::new(5);
    let (chain, signers) = (Chain::new(&network, 5), &network.signers);
    let valid = chain.create_statement(1, 5);
    let sign_modified = |modify: fn(&mut ValidityStatement)| {
        let mut statement = valid.clone();
        modify(&mut statement);
        sign_message(&signers[3], &statement)
    };
    for message in [
        sign_message(&signers[2], &valid),
        sign_modified(|statement| statement.last_hash = Digest::ZERO),
        sign_modified(|statement| statement.first_height = Height(2)),
        sign_modified(|statement| statement.last_height = Height::MAX),
        sign_modified(|statement| statement.excluded_heights.push(Height(1))),
    ] {
        let mut tracker = ValidityTracker::new(Some(&signers[0]));
        add_statements(&mut tracker, &signers[1..3], &valid);
        tracker.add_message(ValidatorIndex(3), message);
        assert!(!chain.skips_first_block(&mut tracker));
        add_statements(&mut tracker, &signers[4..], &valid);
        assert!(chain.skips_first_block(&mut tracker));
    }
}

#[test]
fn statement_of_the_previous_epoch_does_not_count() {
    let mut network = TestNetwork::new(3);
    let (chain, old_signers) = (Chain::new(&network, 5), network.signers.clone());
    let statement = chain.create_statement(1, 5);
    let mut tracker = ValidityTracker::new(Some(&old_signers[0]));
    add_statements(&mut tracker, &old_signers[1..], &statement);
    let action = ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    };
    network.apply_change(vec![action], Height(5), 1_000);
    tracker.enter_epoch(Some(&network.signers[0]));
    add_statements(&mut tracker, &old_signers[1..], &statement);
    assert!(!chain.skips_first_block(&mut tracker));
    add_statements(&mut tracker, &network.signers[1..], &statement);
    assert!(chain.skips_first_block(&mut tracker));

    let mut tracker = ValidityTracker::new(Some(&network.signers[0]));
    for signer in &old_signers[1..] {
        let message = sign_message(signer, &statement);
        tracker.add_message(
            signer.get_index(),
            ValidityMessage {
                epoch: 1,
                ..message
            },
        );
    }
    assert!(!chain.skips_first_block(&mut tracker));
}

#[test]
fn statement_counts_once_its_header_is_stored_although_newer_ones_keep_arriving() {
    let network = TestNetwork::new(3);
    let chain = Chain::new(&network, 30);
    let mut tracker = ValidityTracker::new(Some(&network.signers[0]));
    tracker.begin_block(chain.get_header(1));
    for last_height in 10..30 {
        let statement = chain.create_statement(1, last_height);
        add_statements(&mut tracker, &network.signers[1..], &statement);
    }
    let is_skipped = [9, 10].map(|linked_height| {
        chain.update_tracker(&mut tracker, (0, linked_height));
        tracker.is_known_valid(Height(1))
    });
    assert_eq!(is_skipped, [false, true]);
}

#[test]
fn current_validator_verifies_a_block_that_a_quorum_has_stated() {
    let network = TestNetwork::new(3);
    let chain = Chain::new(&network, 3);
    let mut tracker = ValidityTracker::new(Some(&network.signers[0]));
    add_statements(
        &mut tracker,
        &network.signers,
        &chain.create_statement(1, 1),
    );
    tracker.begin_block(chain.get_header(1));
    let is_skipped = [1, 2, 3].map(|linked_height| {
        chain.update_tracker(&mut tracker, (0, linked_height));
        tracker.is_known_valid(Height(1))
    });
    assert_eq!(is_skipped, [false, false, true]);
}

#[test]
fn own_statement_excludes_a_block_with_a_forgery_or_an_unfinished_task() {
    let network = TestNetwork::new(3);
    let chain = Chain::new(&network, 4);
    let mut tracker = ValidityTracker::new(Some(&network.signers[0]));
    for height in [1, 2, 3, 4].map(Height) {
        tracker.begin_block(chain.get_header(height.0));
        tracker.add_task(height);
        tracker.finish_task(height, height == 2);
        if height != 3 {
            tracker.finish_task(height, false);
        }
    }
    let message = ValidityMessage::decode(&tracker.poll_message(Duration::ZERO).unwrap());
    let expected = ValidityStatement {
        excluded_heights: vec![Height(2), Height(3)],
        ..chain.create_statement(1, 4)
    };
    assert_eq!(message.unwrap().statement, expected);
    assert!(tracker.poll_message(STATEMENT_INTERVAL / 2).is_none());
    assert!(tracker.poll_message(STATEMENT_INTERVAL).is_some());
}

#[test]
fn statement_includes_only_the_added_blocks_also_after_its_list_has_overflowed() {
    let (mut rng, signer) = (StdRng::seed_from_u64(1), &TestNetwork::new(3).signers[0]);
    let mut statement = ValidityStatement::create_empty(Height(1));
    let mut added_heights = std::collections::BTreeSet::new();
    for _ in 0..2_000 {
        let max_gap = *[4, 4, 4, 4, 4, 4, 4, 80].choose(&mut rng).unwrap();
        let height = statement.last_height.saturating_sub(2_u64) + rng.random_range(1..=max_gap);
        statement.add_block(height, Digest::ZERO);
        added_heights.insert(height);
        assert!(statement.excluded_heights.len() <= MAX_EXCLUDED_HEIGHTS);
        assert!(statement.sign_message(signer).len() <= 700);
        for height in Height::iter_range(statement.first_height..=statement.last_height) {
            assert_eq!(
                statement.includes_height(height),
                added_heights.contains(&height)
            );
        }
    }
}

#[test]
fn every_correct_validator_verifies_a_forgery_that_f_others_state_to_be_valid() {
    const BLOCK_COUNT: u64 = 300;
    let network = TestNetwork::new(16);
    let (chain, (correct, faulty)) = (
        Chain::new(&network, BLOCK_COUNT),
        network.signers.split_at(9),
    );
    let mut trackers = Vec::from_iter(correct.iter().map(Some).map(ValidityTracker::new));
    let lie = chain.create_statement(1, BLOCK_COUNT);
    (trackers.iter_mut()).for_each(|tracker| add_statements(tracker, faulty, &lie));
    for height in 1..=BLOCK_COUNT {
        let (has_forgery, mut verifier_count) = (height % 113 == 0, 0);
        // Each validator lags, and has the statements of all that have read the block before it.
        for (index, signer) in correct.iter().enumerate() {
            let tracker = &mut trackers[index];
            tracker.begin_block(chain.get_header(height));
            chain.update_tracker(tracker, (height - 1, BLOCK_COUNT));
            if !tracker.is_known_valid(Height(height)) {
                tracker.finish_task(Height(height), has_forgery);
                verifier_count += 1;
            }
            assert_eq!(tracker.is_known_valid(Height(height)), !has_forgery);
            let bytes = tracker
                .poll_message(STATEMENT_INTERVAL * height as u32)
                .unwrap();
            for tracker in &mut trackers {
                tracker.add_message(signer.get_index(), ValidityMessage::decode(&bytes).unwrap());
            }
        }
        let may_skip = !has_forgery && height + MIN_SKIP_LAG_BLOCKS <= BLOCK_COUNT;
        assert_eq!(
            verifier_count,
            if may_skip { 2 } else { 9 },
            "block {height}"
        );
    }
}
