//! Finds the groups of a file: its equal transfers that are linked, transitively, by any id in any field.

use std::collections::{BTreeMap, HashMap, HashSet};

use vatrena_payment_file::Message;
use vatrena_types::{Digest, PaymentId, Reference};

use super::moved_ids::{find_original_index, iter_instruction_ids};
use super::payment::{Entry, Payment};
use crate::uuid_aliases::parse_uuid;

/// A member of a group.
pub struct GroupRow {
    pub index: usize,
    pub instruction_id: Option<Reference>,
    /// Whether it is withheld because another row of the group has one of its claims.
    pub is_repetition: bool,
}

impl GroupRow {
    pub fn get_payment<'a>(&self, entries: &'a [Entry]) -> &'a Payment {
        (entries[self.index].payment.as_ref()).expect("each row of a group has a payment")
    }

    /// Iterates over the [normalized](normalize_id) UETR, reference and `InstrId`.
    pub fn iter_ids(&self, entries: &[Entry]) -> impl Iterator<Item = PaymentId> + use<> {
        let instruction_id = self.instruction_id.clone().map(PaymentId::Reference);
        (self.get_payment(entries).details.iter_ids())
            .chain(instruction_id)
            .map(normalize_id)
    }
}

/// Maps each spelling of a UUID to its UETR.
pub fn normalize_id(id: PaymentId) -> PaymentId {
    parse_uuid(&id).map_or(id, PaymentId::Uetr)
}

/// Returns each group of at least two rows, in file order. `repeats_row` has `is_repetition` for each entry.
pub fn list_groups(
    entries: &[Entry],
    messages: &[Message],
    repeats_row: &[bool],
) -> Vec<Vec<GroupRow>> {
    let iter_rows = || {
        ((0..entries.len()).zip(iter_instruction_ids(messages)))
            .filter(|(index, _)| entries[*index].payment.is_some())
            .map(|(index, instruction_id)| GroupRow {
                index,
                instruction_id,
                is_repetition: repeats_row[index],
            })
    };
    // Sorted digests of 128 bits take less memory than a map of the accounts and the ids.
    let mut keys = Vec::new();
    for row in iter_rows() {
        let payment = row.get_payment(entries);
        keys.extend(row.iter_ids(entries).map(|id| {
            let content = (payment.payer, payment.payee, payment.amount, id);
            let digest = Digest::hash_value("vatrena/5/payment-file/row-group", &content);
            (
                std::array::from_fn::<u8, 16, _>(|offset| digest.0[offset]),
                row.index,
            )
        }));
    }
    keys.sort_unstable();
    keys.dedup();
    let (mut parent_indexes, mut linked_indexes) = (HashMap::new(), HashSet::new());
    for pair in keys.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let indexes = [pair[0].1, pair[1].1];
        linked_indexes.extend(indexes);
        let [first, second] = indexes.map(|index| find_original_index(&mut parent_indexes, index));
        if first != second {
            parent_indexes.insert(first.max(second), first.min(second));
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in iter_rows().filter(|row| linked_indexes.contains(&row.index)) {
        let root_index = find_original_index(&mut parent_indexes, row.index);
        groups.entry(root_index).or_default().push(row);
    }
    groups.into_values().collect()
}
