//! The reads of a bank's feed, through the client's verification of a page.

use rand::RngExt;
use vatrena_client::proto::{FeedRange, GetFeedResponse, Settlement};
use vatrena_client::{ClientGroup, NodeIndex};
use vatrena_payments::Transfer;
use vatrena_types::{
    Assertion, FeedCursor, FeedPartition, FeedSubject, Height, Outcome, PartitionKey, Predicate,
    SettlementReceipt, ValidatorIndex, encode,
};

use super::{BALANCES, Check, Defect, Run, require};
use crate::banks::{get_account, poll_once};

const MAX_PAGE_ENTRY_COUNT: usize = 8;

fn encode_entry(receipt: &SettlementReceipt) -> Settlement {
    Settlement {
        transaction: receipt.transaction.get_bytes().clone(),
        proof: encode(&receipt.proof).into(),
        certificate: encode(&*receipt.certificate).into(),
        ..Settlement::default()
    }
}

impl Run {
    pub fn list_entries(&self, bank: usize, partition: FeedPartition) -> Vec<SettlementReceipt> {
        let is_entry = |receipt: &&SettlementReceipt| {
            let key = PartitionKey::from_transaction(&receipt.transaction);
            let key = key.unwrap_or_else(|| PartitionKey::from_position(receipt.get_position()));
            self.banks.is_in_feed(bank, receipt) && partition.contains_key(key)
        };
        self.banks.log.iter().filter(is_entry).cloned().collect()
    }

    pub fn choose_partition(&mut self) -> FeedPartition {
        let count = self.random.random_range(1..4);
        FeedPartition::new(self.random.random_range(0..count), count).unwrap()
    }

    pub fn choose_cursor(&mut self) -> FeedCursor {
        FeedCursor {
            height: Height(self.random.random_range(0..=self.banks.height)),
            batch_index: self.random.random_range(0..2),
            transaction_index: self.random.random_range(0..2),
        }
    }

    /// Returns the page that has `entries`, and ends at `end`.
    fn certify_page(
        &self,
        (subject, start, end): (FeedSubject, FeedCursor, FeedCursor),
        entries: &[SettlementReceipt],
    ) -> GetFeedResponse {
        let network = &self.banks.network;
        let positions = Vec::from_iter(entries.iter().map(SettlementReceipt::get_position));
        let ended_blocks =
            FeedCursor::iter_ended_blocks(&positions, network.committee.get_first_height());
        let results = Vec::from_iter(ended_blocks.map(|(index, _)| entries[index].proof.header));
        let (height, timestamp_ms) = (self.banks.height, self.banks.now_ms);
        let certificate = network.certify_statement(Assertion {
            height: Height(height),
            timestamp_ms,
            predicate: Predicate::FeedRange {
                subject,
                start,
                end,
                positions_digest: FeedCursor::hash_entries(&positions, &results),
            },
        });
        GetFeedResponse {
            entries: entries.iter().map(encode_entry).collect(),
            ranges: vec![FeedRange {
                end: Some(end.into()),
                height,
                timestamp_ms,
                signatures: encode(&certificate.signatures).into(),
            }],
            ..GetFeedResponse::default()
        }
    }

    /// Omits, adds or reorders an entry.
    fn alter_page(&mut self, page: &GetFeedResponse) -> GetFeedResponse {
        let (mut page, log) = (page.clone(), &self.banks.log);
        let entries = &mut page.entries;
        match (self.random.random_range(0..3), entries.len()) {
            (0, count @ 1..) => drop(entries.remove(self.random.random_range(0..count))),
            (1, count @ 2..) => entries.swap(0, self.random.random_range(1..count)),
            (_, count) => {
                let entry = encode_entry(&log[self.random.random_range(0..log.len())]);
                entries.insert(self.random.random_range(0..=count), entry);
            }
        }
        page
    }

    /// Reads a partition of a bank's feed from a random cursor to its end. A faulty node serves each page first.
    pub fn read_feed(&mut self) -> Check {
        // A page has the results of the present epoch's first block at least.
        self.banks.advance_time(self.banks.now_ms);
        if self.banks.log.is_empty() {
            return Ok(());
        }
        let (bank, partition) = (self.choose_bank(), self.choose_partition());
        let subject = FeedSubject::from_partition(ValidatorIndex::from_usize(bank), partition);
        let mut cursor = self.choose_cursor();
        let mut expected = self.list_entries(bank, partition);
        expected.retain(|entry| entry.get_position() >= cursor);
        let (group, mut entries) = (ClientGroup::new(&self.banks.network.genesis), Vec::new());
        let head = FeedCursor::from_height(Height(self.banks.height + 1));
        while cursor < head {
            let remainder = &expected[entries.len()..];
            let count = self.random.random_range(1..=MAX_PAGE_ENTRY_COUNT);
            let end = (remainder.get(count)).map_or(head, SettlementReceipt::get_position);
            let page = self.certify_page(
                (subject, cursor, end),
                &remainder[..count.min(remainder.len())],
            );
            let verify_page = |page| {
                poll_once(group.verify_feed_page((subject, cursor), page, NodeIndex::default()))
            };
            let altered_page = self.alter_page(&page);
            require!(
                self.defect != Some(Defect::PageUnverified) && verify_page(altered_page).is_err(),
                "invariant 5: an altered page of {subject} from {cursor} on is accepted"
            );
            self.count_event("page refused");
            let page = verify_page(page).map_err(|error| format!("invariant 5: {error}"))?;
            entries.extend(page.entries);
            cursor = *page.next_cursor;
        }
        let list_proofs = |entries: &[SettlementReceipt]| {
            let entries = entries.iter();
            Vec::from_iter(entries.map(|entry| (entry.transaction.get_id(), entry.proof.clone())))
        };
        require!(
            list_proofs(&entries) == list_proofs(&expected),
            "invariant 5: {subject} has {entries:?}, expected {expected:?}"
        );
        self.check_confidentiality(bank)
    }

    /// Invariant 9: `bank` can neither decrypt nor deliver a payment between two other banks.
    fn check_confidentiality(&self, bank: usize) -> Check {
        for receipt in self.banks.log.iter().filter(|receipt| {
            receipt.proof.outcome.concerns_target()
                && !receipt.transaction.get_document().is_empty()
                && !self.banks.is_in_feed(bank, receipt)
        }) {
            let transaction = self.banks.decrypt_receipt(bank, receipt).transaction;
            require!(
                transaction.has_unreadable_payload()
                    && self.banks.deliver_receipt(bank, receipt).is_empty(),
                "invariant 9: bank {bank} reads the entry at {}",
                receipt.get_position()
            );
        }
        Ok(())
    }

    /// Invariant 7, for each settlement account.
    pub fn check_balances(&self) -> Check {
        for (bank, opening_balance) in BALANCES.into_iter().enumerate() {
            let (account, mut balance) = (get_account(bank), opening_balance as i64);
            for entry in self.list_entries(bank, FeedPartition::WHOLE) {
                if let Some(transfer) = Transfer::from_transaction(&entry.transaction)
                    && entry.proof.outcome == Outcome::Settled
                {
                    let sign =
                        i64::from(transfer.payee == account) - i64::from(transfer.payer == account);
                    balance += sign * transfer.amount as i64;
                }
            }
            let (_, state) = self.banks.get_ledger().find_account(&account).unwrap();
            require!(
                state.balance == balance,
                "invariant 7: {account} has {}, and its entries yield {balance}",
                state.balance
            );
        }
        Ok(())
    }
}
