//! The rule that decides which validators count toward f.
//!
//! In the fault model of `docs/protocol.md`, correct validators have timely links to each other. So the faulty
//! ones include an end of every breached link: they are a vertex cover of the graph of breaches. If k validators
//! cover it, the others and their links have no reported fault, and any f − k of them may fail too.
//!
//! A report only adds edges at its sender. So a liar cannot hide what another validator has reported, and
//! whatever it reports, it adds at most one to the smallest cover.

use vatrena_types::{ValidatorIndex, ValidatorSet};

/// Bounds the search, which is exponential in the worst case, to a few milliseconds with 64 validators.
/// Its result is a cover in any case, but may then be larger than necessary.
const MAX_BRANCH_COUNT: usize = 2_000;

/// The links on which either end has reported a breach.
pub(crate) struct BreachGraph {
    neighbors: Vec<ValidatorSet>,
    /// Of two validators that explain equally many breaches, the one with the higher value is selected.
    priorities: Vec<usize>,
}

impl BreachGraph {
    /// Each of `breaches` is the index of a reporter and that of its peer. An invalid one is ignored.
    /// Where several covers are equally small, the reported peers are preferred, and `own_index` is avoided.
    pub fn new(
        validator_count: usize,
        own_index: Option<ValidatorIndex>,
        breaches: impl IntoIterator<Item = (usize, usize)>,
    ) -> Self {
        let mut neighbors = vec![ValidatorSet::default(); validator_count];
        let mut priorities = vec![1; validator_count];
        for (reporter, peer) in breaches {
            if reporter != peer && reporter.max(peer) < validator_count {
                neighbors[reporter].insert(ValidatorIndex::from_usize(peer));
                neighbors[peer].insert(ValidatorIndex::from_usize(reporter));
                priorities[peer] += 1;
            }
        }
        if let Some(index) = own_index {
            priorities[index] = 0;
        }
        Self {
            neighbors,
            priorities,
        }
    }

    pub fn get_neighbors(&self, validator: ValidatorIndex) -> ValidatorSet {
        self.neighbors[validator]
    }

    /// Returns the smallest superset of `known_faulty` that has an end of every breached link.
    pub fn find_fault_set(&self, known_faulty: ValidatorSet) -> ValidatorSet {
        let validators =
            ValidatorSet::from_iter((0..self.neighbors.len()).map(ValidatorIndex::from_usize));
        let (mut smallest, mut candidates) = (validators, vec![known_faulty]);
        for _ in 0..MAX_BRANCH_COUNT {
            let Some(faulty) = candidates.pop() else {
                break;
            };
            let others = validators.subtract(&faulty);
            let degrees = Vec::from_iter(others.iter().map(|validator| {
                let degree = self.neighbors[validator].intersect(&others).len();
                (degree, self.priorities[validator], validator)
            }));
            let edge_count = degrees.iter().map(|(degree, ..)| degree).sum::<usize>() / 2;
            let (max_degree, _, validator) = degrees.into_iter().max().unwrap_or_default();
            if faulty.len() + edge_count.div_ceil(max_degree.max(1)) >= smallest.len() {
                continue;
            } else if edge_count == 0 {
                smallest = faulty;
                continue;
            }
            // Either all neighbors of this validator are faulty, or it is.
            candidates.push(faulty.union(&self.neighbors[validator]));
            candidates.push(faulty.union(&ValidatorSet::from_iter([validator])));
        }
        smallest
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn convert_indexes(indexes: impl IntoIterator<Item = usize>) -> ValidatorSet {
        (indexes.into_iter().map(ValidatorIndex::from_usize)).collect()
    }

    fn find_fault_set(size: usize, known: &[usize], breaches: &[(usize, usize)]) -> ValidatorSet {
        BreachGraph::new(size, Some(ValidatorIndex(0)), breaches.iter().copied())
            .find_fault_set(convert_indexes(known.iter().copied()))
    }

    fn is_cover(set: ValidatorSet, breaches: &[(usize, usize)]) -> bool {
        (breaches.iter()).all(|&(reporter, peer)| {
            reporter == peer || !set.intersect(&convert_indexes([reporter, peer])).is_empty()
        })
    }

    #[test]
    fn single_breach_is_charged_to_the_reported_peer_unless_that_is_this_validator() {
        for (breach, expected) in [((1, 2), 2), ((2, 1), 1), ((0, 1), 1), ((1, 0), 1)] {
            assert_eq!(
                find_fault_set(4, &[], &[breach]),
                convert_indexes([expected])
            );
        }
        assert!(find_fault_set(4, &[], &[(1, 1), (1, 255)]).is_empty());
    }

    proptest! {
        #[test]
        fn fault_set_is_the_smallest_cover(
            known in vec(0..10usize, 0..3),
            breaches in vec((0..10usize, 0..10usize), 0..40),
        ) {
            let known_set = convert_indexes(known.iter().copied());
            let is_valid = |set: &ValidatorSet| set.contains_all(&known_set) && is_cover(*set, &breaches);
            let subsets = (0..1 << 10).map(|bits| convert_indexes((0..10).filter(|index| bits >> index & 1 == 1)));
            let fault_set = find_fault_set(10, &known, &breaches);
            assert!(is_valid(&fault_set));
            assert_eq!(Some(fault_set.len()), subsets.filter(is_valid).map(|set| set.len()).min());
        }

        #[test]
        fn liars_hide_no_breach_and_add_at_most_their_own_number(
            liar_count in 1..=31usize,
            honest_breaches in vec((31..64usize, 0..64usize), 0..6),
            lies in vec((0..31usize, 0..64usize), 0..1_500),
        ) {
            let lies = lies.into_iter().map(|(liar, peer)| (liar % liar_count, peer));
            let breaches = Vec::from_iter(lies.chain(honest_breaches.clone()));
            let honest_count = find_fault_set(64, &[], &honest_breaches).len();
            let fault_set = find_fault_set(64, &[], &breaches);
            assert!(is_cover(fault_set, &breaches));
            assert!((honest_count..=honest_count + liar_count).contains(&fault_set.len()));
        }

        #[test]
        fn result_is_a_cover_when_the_search_ends_early(
            breaches in vec((0..256usize, 0..256usize), 1_000..3_000).no_shrink(),
        ) {
            assert!(is_cover(find_fault_set(256, &[], &breaches), &breaches));
        }
    }
}
