//! Ensures that one receipt settles at most one row of a file.
//!
//! Rows with different claims can resolve to one receipt: through an `InstrId`, through an added id, or
//! through the `EndToEndId` under which version 0.2.0 paid. So the check follows all lookups and submissions.

use vatrena_types::Outcome;

use super::payment::{Entry, Status};

/// Of the rows that are settled by one transaction, withholds all but one: the row that this run has
/// paid, or else the first with the fewest ids that the transaction lacks.
pub fn withhold_shared_receipts(entries: &mut [Entry]) {
    let mut settled_rows = Vec::new();
    for (index, Entry { status, .. }) in entries.iter().enumerate() {
        if let Status::Final {
            outcome: Outcome::Settled,
            transaction_id,
            is_repeated,
            ..
        } = *status
        {
            let added_id_count = status.get_added_ids().map_or(0, |added| added.ids.len());
            settled_rows.push((transaction_id, is_repeated, added_id_count, index));
        }
    }
    settled_rows.sort_unstable();
    for rows in settled_rows.chunk_by(|left, right| left.0 == right.0) {
        let (.., original_index) = rows[0];
        for &(.., index) in &rows[1..] {
            let original = &entries[original_index];
            let mut added_ids = entries[index].status.get_added_ids().cloned();
            // The original reserves its ids as confirmed, which an unconfirmed reservation must not precede.
            if let Some((added, details)) = added_ids.as_mut().zip(original.get_details()) {
                (added.ids).retain(|id| details.iter_ids().all(|other| other != *id));
            }
            let line = original.line;
            entries[index].status = Status::from_version(
                added_ids,
                format_args!(
                    "its ids resolve to the same payment as those on line {line}, which moved money once"
                ),
            );
        }
    }
}
