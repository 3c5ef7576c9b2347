//! The `[[change]]` tables of a workload.

use std::fmt::Formatter;

use anyhow::{Result, ensure};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use vatrena_types::ParameterName;

use super::Workload;

/// What a quorum of members approves at `at_s`, or once the previous change is in force.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedChange {
    pub at_s: f64,
    pub parameter: Option<ParameterName>,
    pub value: Option<u64>,
    /// The validators that get a new voting key.
    #[serde(default)]
    pub voting_keys: Vec<usize>,
    #[serde(default)]
    pub transport_keys: Vec<usize>,
    /// The number of new members. They get the next indexes.
    #[serde(default)]
    pub add_count: usize,
    #[serde(default)]
    pub remove: Vec<usize>,
}

/// Accepts one `[change]` or several `[[change]]`.
pub(super) fn deserialize_changes<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Vec<PlannedChange>, D::Error> {
    struct ChangesVisitor;

    impl<'de> Visitor<'de> for ChangesVisitor {
        type Value = Vec<PlannedChange>;

        fn expecting(&self, formatter: &mut Formatter) -> std::fmt::Result {
            formatter.write_str("a table or an array of tables")
        }

        fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<Self::Value, A::Error> {
            Ok(vec![PlannedChange::deserialize(
                MapAccessDeserializer::new(table),
            )?])
        }

        fn visit_seq<A: SeqAccess<'de>>(self, tables: A) -> Result<Self::Value, A::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(tables))
        }
    }

    input.deserialize_any(ChangesVisitor)
}

impl PlannedChange {
    pub(super) fn validate_fields(&self, workload: &Workload) -> Result<()> {
        let duration_s = workload.get_duration().as_secs_f64();
        ensure!(
            (0.0..=duration_s).contains(&self.at_s),
            "at_s is {}; expected 0 to {duration_s}",
            self.at_s
        );
        ensure!(
            self.parameter.is_some() == self.value.is_some(),
            "parameter and value require each other"
        );
        let indexes = [&self.voting_keys[..], &self.transport_keys, &self.remove].concat();
        super::validation::check_indexes(&indexes, workload.validators)?;
        ensure!(
            self.parameter.is_some() || !indexes.is_empty() || self.add_count > 0,
            "it changes nothing; expected parameter, voting_keys, transport_keys, add_count or remove"
        );
        ensure!(
            self.add_count == 0 || !workload.archive,
            "archive excludes add_count"
        );
        ensure!(
            self.remove.is_empty() || workload.traffic.feed_readers == 0,
            "a removed member cannot read its feed, so remove excludes feed_readers"
        );
        Ok(())
    }
}

impl Workload {
    /// Returns the number of validator processes: those of the genesis file, and then the added ones.
    pub fn get_node_count(&self) -> usize {
        let added_counts = self.changes.iter().map(|change| change.add_count);
        added_counts.fold(self.validators, usize::saturating_add)
    }

    pub fn is_removed(&self, validator: usize) -> bool {
        self.changes
            .iter()
            .any(|change| change.remove.contains(&validator))
    }

    /// Returns whether `validator` has a transport key besides its voting key.
    pub fn has_transport_key(&self, validator: usize) -> bool {
        self.changes.iter().any(|change| {
            change.voting_keys.contains(&validator) || change.transport_keys.contains(&validator)
        })
    }

    /// Returns the member that issues the credential of client `index`.
    pub fn select_member(&self, index: usize) -> usize {
        let members = Vec::from_iter(self.iter_permanent_members());
        members[index % members.len()]
    }

    /// Iterates over the members of the genesis file that no change removes.
    pub fn iter_permanent_members(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.validators).filter(|&member| !self.is_removed(member))
    }
}
