//! Enumerates sequences of submissions over the presence and the equality of each field.

use crate::oracle::{Interface, Submission};

/// A prime that divides no family's size, so that its multiples visit each case once.
const INDEX_STRIDE: u64 = 2_654_435_761;

/// The sequences of `step_count` submissions in which the named fields vary. Of the others, ids are
/// absent, and the payer, the amount and the date are constant.
pub struct Family {
    pub name: &'static str,
    pub step_count: usize,
    pub interfaces: &'static [Interface],
    pub varied_fields: &'static str,
    /// How many cases run without `VATRENA_IDENTITY_CASES`.
    pub default_case_count: usize,
    pub environment: Environment,
}

/// What happens besides the submissions.
#[derive(Clone, Copy, PartialEq)]
pub enum Environment {
    Plain,
    /// The network forgets ids, and so many days pass before each step. A submission has the date of its day.
    Retention(&'static [u16]),
    /// The payer is frozen during some steps, in each combination.
    FrozenPayers,
    /// Files have the scopes `submit` and `read-own`, and commands only `submit`.
    Scopes,
    /// The last two steps run concurrently.
    Race,
}

/// Lists each pattern of equal values once. An optional field may be absent, and any other has two values.
fn list_patterns(step_count: usize, is_optional: bool) -> Vec<Vec<u8>> {
    let mut patterns = vec![Vec::new()];
    for _ in 0..step_count {
        let extend_pattern = |pattern: &Vec<u8>| {
            let next_value = pattern.iter().max().unwrap_or(&0) + 1;
            let values = if is_optional {
                0..=next_value
            } else {
                1..=next_value.min(2)
            };
            Vec::from_iter(values.map(|value| [&pattern[..], &[value]].concat()))
        };
        patterns = patterns.iter().flat_map(extend_pattern).collect();
    }
    patterns
}

impl Family {
    /// Returns whether its cases may have sequences, or rows without ids.
    pub fn is_isolated(&self) -> bool {
        self.varied_fields.contains("sequence")
    }

    /// Returns at most `case_limit` valid cases, spread evenly over the family.
    pub fn list_cases(&self, case_limit: usize) -> Vec<Vec<Submission>> {
        let template = Submission {
            interface: Interface::Pacs008,
            uetr: 0,
            reference: 0,
            end_to_end_id: 0,
            instruction_id: 0,
            batch_id: 0,
            sequence: 0,
            payer: 1,
            amount: 1,
            date: 1,
        };
        let patterns = template.clone().get_fields().map(|(name, value)| {
            match self.varied_fields.split(' ').any(|field| field == name) {
                true => list_patterns(self.step_count, *value == 0),
                false => vec![vec![*value; self.step_count]],
            }
        });
        let pattern_count: usize = patterns.iter().map(Vec::len).product();
        let case_count = (pattern_count * self.interfaces.len().pow(self.step_count as u32)) as u64;
        let decode_case = |index: u64| {
            let mut remainder = (index * INDEX_STRIDE % case_count) as usize;
            let mut take_digit = |radix: usize| {
                let digit = remainder % radix;
                remainder /= radix;
                digit
            };
            let digits = patterns
                .each_ref()
                .map(|patterns| take_digit(patterns.len()));
            Vec::from_iter((0..self.step_count).map(|step_index| {
                let mut submission = template;
                submission.interface = self.interfaces[take_digit(self.interfaces.len())];
                for (field_index, (_, value)) in submission.get_fields().into_iter().enumerate() {
                    *value = patterns[field_index][digits[field_index]][step_index];
                }
                submission
            }))
        };
        ((0..case_count).map(decode_case))
            .filter(|case| case.iter().all(Submission::is_valid))
            .filter(|case| self.is_isolated() || !case.iter().any(Submission::lacks_ids))
            // A network that forgets ids pays no transaction with only an InstrId.
            .filter(|case| {
                !matches!(self.environment, Environment::Retention(_))
                    || case.iter().all(Submission::has_payment_id)
            })
            .take(case_limit)
            .collect()
    }
}
