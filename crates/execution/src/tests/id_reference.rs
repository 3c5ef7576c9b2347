//! A reference for the rule of payment ids, written from `docs/ledger.md`. It compares texts instead of
//! digests, and forgets nothing.

use vatrena_types::{IdMask, Outcome};

pub const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
pub const COMPACT_UUID: &str = "8A562C67CA1648BAB07465581BE6F011";

#[derive(Debug, Clone, Copy)]
pub struct Order {
    /// The UETR, the reference and the instruction id. An empty text is an absent id.
    pub ids: [&'static str; 3],
    pub date: Option<u16>,
    pub is_legacy: bool,
    /// The outcome if its version and its date are accepted, and its ids are unused.
    pub intended_outcome: Outcome,
}

impl Order {
    /// Lists the claimed ids with the indexes of their fields.
    pub fn list_ids(&self) -> Vec<(usize, &'static str)> {
        let fields = self
            .ids
            .into_iter()
            .enumerate()
            .filter(|(_, text)| !text.is_empty());
        Vec::from_iter(fields.map(|(index, text)| {
            let is_uetr = index == 0 || !self.is_legacy && [UUID, COMPACT_UUID].contains(&text);
            (index, if is_uetr { "the UETR" } else { text })
        }))
    }
}

struct Claim {
    id: &'static str,
    date: u16,
    is_legacy: bool,
}

#[derive(Default)]
pub struct ReferenceLedger {
    pub is_active: bool,
    /// Whether the rules of protocol version 3 apply while it is active.
    pub has_version_3: bool,
    /// The retention before the activation, and the window after it.
    pub day_count: Option<u16>,
    pub horizon: u16,
    pub today: u16,
    claims: Vec<Claim>,
}

impl ReferenceLedger {
    pub fn start_block(&mut self, today: u16) {
        self.today = today;
        if let Some(window_days) = self.day_count.filter(|_| self.is_active) {
            self.horizon = self.horizon.max(today - window_days);
        }
    }

    /// Call it after a change that has begun an id window. `first_date` is the earliest that was in force.
    pub fn renew_claims(&mut self, first_date: u16) {
        let renewal_date = self.today.max(self.horizon);
        for claim in &mut self.claims {
            if self.has_version_3 && claim.date >= first_date {
                claim.date = claim.date.max(renewal_date);
            }
        }
    }

    pub fn execute_order(&mut self, order: &Order) -> Outcome {
        match (self.is_active, order.is_legacy) {
            (true, false) => self.execute_version_6(order),
            (false, true) => self.execute_legacy(order),
            _ => Outcome::InactiveVersion,
        }
    }

    /// Returns whether `order` has an earlier date, and each of its ids is used.
    fn is_renewal(&self, order: &Order) -> bool {
        let is_used = |(_, id)| {
            (self.claims.iter()).any(|claim| claim.id == id && claim.date >= self.horizon)
        };
        self.has_version_3
            && self.day_count.is_some()
            && order.date.is_some_and(|date| date < self.today)
            && order.list_ids().into_iter().all(is_used)
    }

    fn execute_version_6(&mut self, order: &Order) -> Outcome {
        let accepted_dates = self.horizon..=self.horizon.max(self.today + 1);
        let is_accepted = order.date.map_or(self.day_count.is_none(), |date| {
            accepted_dates.contains(&date)
        });
        let is_renewal =
            order.intended_outcome == Outcome::Expired && is_accepted && self.is_renewal(order);
        if !order.intended_outcome.consumes_sequence() && !is_renewal {
            return order.intended_outcome;
        }
        if !is_accepted {
            return Outcome::DateOutOfRange;
        }
        let mut mask = 0;
        for (index, id) in order.list_ids() {
            for claim in &self.claims {
                let is_encoding = id == "the UETR" && [UUID, COMPACT_UUID].contains(&claim.id);
                let is_probed = self.has_version_3
                    || order.date.is_none()
                    || index > 0 && claim.id == order.ids[index];
                if claim.date >= self.horizon && (claim.id == id || is_encoding && is_probed) {
                    mask |= 1 << index | u8::from(claim.is_legacy) << 3;
                }
            }
        }
        self.add_claims(
            order,
            order.date.map_or(u16::MAX, |date| date.max(self.today)),
        );
        match mask {
            0 => order.intended_outcome,
            _ => Outcome::Duplicate(IdMask::from_bits(mask).unwrap()),
        }
    }

    fn execute_legacy(&mut self, order: &Order) -> Outcome {
        let (required_day, last_day, is_accepted) = match (self.day_count, order.date) {
            (None, _) => (0, u16::MAX, true),
            (Some(_), None) => (self.today, 0, false),
            (Some(days), Some(date)) => (
                self.today.max(date + days + 1),
                self.today.max(date) + 2 * days + 2,
                (date - 1..=date + days).contains(&self.today),
            ),
        };
        let is_used = |(_, id)| {
            self.claims
                .iter()
                .any(|claim| claim.id == id && claim.date >= required_day)
        };
        if order.list_ids().into_iter().any(is_used) {
            Outcome::IdUsed
        } else if !order.intended_outcome.consumes_sequence() {
            order.intended_outcome
        } else if !is_accepted {
            Outcome::DateOutOfRange
        } else {
            self.add_claims(order, last_day);
            order.intended_outcome
        }
    }

    fn add_claims(&mut self, order: &Order, date: u16) {
        let is_legacy = order.is_legacy;
        self.claims
            .extend(order.list_ids().into_iter().map(|(_, id)| Claim {
                id,
                date,
                is_legacy,
            }));
    }
}
