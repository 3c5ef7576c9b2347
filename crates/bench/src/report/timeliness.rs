//! Attributes breaches of Δ to validators.
//!
//! A late message shows that its sender or its receiver was untimely, but not which. The untimely
//! validators are therefore a vertex cover of the late links. The cover is chosen greedily, so it
//! may exceed the smallest one but always explains every breach.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::host::Observations;
use crate::result::ValidatorResult;

/// By second of the run: the pairs of non-faulty validators between which a message was late.
#[derive(Default)]
pub struct LateLinks(BTreeMap<usize, BTreeSet<[usize; 2]>>);

impl LateLinks {
    pub fn collect_links(
        validators: &[ValidatorResult],
        select_senders: fn(&Observations) -> &BTreeMap<usize, Vec<usize>>,
    ) -> Self {
        let mut links = Self::default();
        for validator in validators {
            for (&second, senders) in select_senders(&validator.observations) {
                let ends = senders
                    .iter()
                    .map(|&sender| [sender.min(validator.index), sender.max(validator.index)]);
                links.0.entry(second).or_default().extend(ends);
            }
        }
        links
    }

    /// Returns the number of links of `validator` that were late in `seconds`.
    pub fn count_links(&self, seconds: RangeInclusive<usize>, validator: usize) -> usize {
        let links = self.0.range(seconds).flat_map(|(_, links)| links);
        links
            .filter(|ends| ends.contains(&validator))
            .collect::<BTreeSet<_>>()
            .len()
    }

    /// Returns validators that include an end of every link that was late in `seconds`. Of two
    /// validators with equally many late links, the one that is not `spared` is chosen.
    pub fn find_untimely(
        &self,
        seconds: RangeInclusive<usize>,
        spared: Option<usize>,
    ) -> BTreeSet<usize> {
        let mut links: BTreeSet<_> = self.0.range(seconds).flat_map(|(_, links)| links).collect();
        let mut untimely = BTreeSet::new();
        loop {
            let mut degrees = BTreeMap::<usize, usize>::new();
            for &end in links.iter().copied().flatten() {
                *degrees.entry(end).or_default() += 1;
            }
            let choice = degrees
                .into_iter()
                .max_by_key(|&(validator, degree)| (degree, Some(validator) != spared));
            let Some((validator, _)) = choice else {
                return untimely;
            };
            links.retain(|ends| !ends.contains(&validator));
            untimely.insert(validator);
        }
    }
}
