//! A 128-bit hash that is equal for states with the same future, up to the numbering of blocks and
//! of honest validators. With 10^9 states, the probability of any collision is below 10^-20.

use super::lock::Lock;
use super::state::{BlockIndex, Deadline, GENESIS, State, ValidatorSet, count_validators};
use super::{MAX_HONEST_COUNT, MAX_ROUND_COUNT, MAX_VIEW_COUNT, ModelConfig};

/// Each honest validator accepts at most one block per round of each view.
const MAX_BLOCK_COUNT: usize = 1 + MAX_HONEST_COUNT * MAX_VIEW_COUNT * MAX_ROUND_COUNT;

/// A renumbering of the honest validators.
struct Permutation {
    new_indexes: Vec<u8>,
    /// The image of every [`ValidatorSet`].
    new_sets: Vec<ValidatorSet>,
}

impl Permutation {
    /// Returns whether the new numbering sorts the validators by `keys`.
    fn sorts_keys(&self, keys: &[u128; MAX_HONEST_COUNT]) -> bool {
        let mut sorted = [u128::MAX; MAX_HONEST_COUNT];
        for (&new_index, &key) in self.new_indexes.iter().zip(keys) {
            sorted[usize::from(new_index)] = key;
        }
        sorted.is_sorted()
    }
}

pub(super) struct Fingerprinter {
    permutations: Vec<Permutation>,
}

fn list_permutations(length: u8) -> Vec<Vec<u8>> {
    let Some(last) = length.checked_sub(1) else {
        return vec![Vec::new()];
    };
    let mut permutations = Vec::new();
    for shorter in list_permutations(last) {
        for index in 0..=shorter.len() {
            let mut permutation = shorter.clone();
            permutation.insert(index, last);
            permutations.push(permutation);
        }
    }
    permutations
}

/// Absorbs up to 16 bytes into `hash`. For fixed `bytes`, this is a bijection on `hash`.
fn mix_bytes<const LENGTH: usize>(hash: u128, bytes: [u8; LENGTH]) -> u128 {
    const MULTIPLIER: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;
    let mut word = [0; 16];
    word[..LENGTH].copy_from_slice(&bytes);
    let mut mixed = hash.wrapping_add(MULTIPLIER) ^ u128::from_le_bytes(word);
    for _ in 0..2 {
        mixed = (mixed ^ (mixed >> 64)).wrapping_mul(MULTIPLIER);
    }
    mixed ^ (mixed >> 64)
}

impl Fingerprinter {
    pub fn new(honest_count: usize) -> Self {
        let permutations = list_permutations(honest_count as u8)
            .into_iter()
            .map(|new_indexes| {
                let map_set = |set: ValidatorSet| {
                    (0..honest_count)
                        .fold(0, |image, old| image | (set >> old & 1) << new_indexes[old])
                };
                Permutation {
                    new_sets: (0..1 << honest_count).map(map_set).collect(),
                    new_indexes,
                }
            })
            .collect();
        Self { permutations }
    }

    pub fn compute_fingerprint(&self, config: &ModelConfig, state: &State) -> u128 {
        let mut signers = [0; MAX_VIEW_COUNT];
        for (view, set) in signers.iter_mut().enumerate() {
            *set = state.select_validators(|validator| validator.may_sign_in(view as u8));
        }
        let mut keys = [0; MAX_HONEST_COUNT];
        for validator in state.list_validators() {
            keys[usize::from(validator)] = compute_invariant(state, validator);
        }
        self.permutations
            .iter()
            .filter(|permutation| permutation.sorts_keys(&keys))
            .map(|permutation| hash_state(config, state, &signers, permutation))
            .min()
            .expect("some permutation sorts the keys")
    }
}

/// Hashes properties of `validator` that no renumbering changes. Only the permutations that sort
/// these need to be compared.
fn compute_invariant(state: &State, validator: u8) -> u128 {
    let current = state.get_validator(validator);
    let mut sum = mix_bytes(3, [current.view, u8::from(current.is_active)]);
    for block in state.blocks[1..]
        .iter()
        .filter(|block| block.view == current.view)
    {
        let sets = [
            block.echoed_by,
            block.echo_written_by,
            block.commit_voted_by,
        ];
        let [is_echoed, is_written, is_confirmed] = sets.map(|set| set >> validator & 1);
        let echo_count = count_validators(block.echoed_by) as u8;
        let fields = [block.round, echo_count, is_echoed, is_written, is_confirmed];
        sum = sum.wrapping_add(mix_bytes(4, fields));
    }
    sum
}

/// Hashes `state` under `permutation`. `signers[view]` holds the validators that may still sign in
/// `view`; of the others, only the number of their signatures matters.
fn hash_state(
    config: &ModelConfig,
    state: &State,
    signers: &[ValidatorSet; MAX_VIEW_COUNT],
    permutation: &Permutation,
) -> u128 {
    let map_set = |set: ValidatorSet| permutation.new_sets[usize::from(set)];
    let map_validator = |index: u8| permutation.new_indexes[usize::from(index)];

    // The echo sets of one round are disjoint, so the lowest echoer names a block uniquely.
    let mut names = [0; MAX_BLOCK_COUNT];
    for index in state.list_proposed_blocks() {
        let block = state.get_block(index);
        let slot = block.view * MAX_ROUND_COUNT as u8 + block.round;
        let lowest_echoer = map_set(block.echoed_by).trailing_zeros() as u8;
        names[usize::from(index)] = 1 + slot * MAX_HONEST_COUNT as u8 + lowest_echoer;
    }
    let get_name = |index: BlockIndex| names[usize::from(index)];

    let get_lock_name = |lock: Lock| get_name(lock.block) << 1 | u8::from(lock.is_fast);

    // Sums are independent of the order of their terms.
    let mut sum = mix_bytes(0, [map_set(state.get_block(GENESIS).child_members)]);
    for index in state.list_proposed_blocks() {
        let block = state.get_block(index);
        let signers = signers[usize::from(block.view)];
        let is_open = signers != 0;
        let is_referenced = || state.blocks.iter().any(|other| other.parent == index);
        if !is_open && !state.is_certified(config, index) && !is_referenced() {
            continue;
        }
        // Signatures beyond a certificate have no effect, nor have fewer once the view has ended.
        let count_signatures = |set: ValidatorSet, quorum: usize| match count_validators(set) {
            count if count >= quorum => u8::MAX,
            count if is_open => count as u8,
            _ => 0,
        };
        // The wait has no effect on a validator that has locked this round.
        let voters = signers
            & state
                .select_validators(|validator| state.is_above_lock(config, index, validator.lock));
        let fields = [
            get_name(index),
            get_name(block.parent),
            if is_open {
                map_set(block.child_members)
            } else {
                0
            },
            u8::from(block.has_echo_arrived && is_open),
            if is_open { map_set(block.echoed_by) } else { 0 },
            map_set(block.pending_acceptors & signers),
            map_set(block.echo_written_by & signers),
            map_set(block.echo_barrier_passed_by & signers),
            map_set(block.wait_barrier_passed_by & voters & !block.voted_by),
            map_set(block.fast_voted_by & signers),
            map_set(block.voted_by & signers),
            map_set(block.commit_voted_by & signers),
            count_signatures(block.fast_voted_by, state.get_fast_rule(config, index).1),
            count_signatures(block.voted_by, config.get_honest_quorum()),
            count_signatures(block.commit_voted_by, config.get_honest_quorum()),
        ];
        sum = sum.wrapping_add(mix_bytes(1, fields));
    }
    for index in state.list_validators() {
        let validator = state.get_validator(index);
        let fields = [
            map_validator(index),
            validator.view,
            u8::from(validator.is_active),
            u8::from(validator.is_throttled),
            get_lock_name(validator.lock),
            get_lock_name(validator.unread_lock),
            state.arrived_view,
        ];
        sum = sum.wrapping_add(mix_bytes(2, fields));
    }
    state.deadlines.iter().fold(sum, |hash, &deadline| {
        let fields = match deadline {
            Deadline::Echo { block } => [0, get_name(block), 0, 0],
            Deadline::Blames { view } => [1, view, 0, 0],
            Deadline::Lock { lock, receivers } => [2, get_lock_name(lock), map_set(receivers), 0],
            Deadline::VoteWait {
                validator,
                block,
                remaining,
            } => [3, map_validator(validator), get_name(block), remaining],
            Deadline::ViewChangeWait {
                validator,
                view,
                remaining,
            } => [4, map_validator(validator), view, remaining],
        };
        // The deadlines between two timers expire together, so their order is irrelevant.
        if deadline.is_timer() {
            mix_bytes(hash, fields)
        } else {
            hash.wrapping_add(mix_bytes(5, fields))
        }
    })
}
