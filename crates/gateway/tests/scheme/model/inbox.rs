//! A hub reads streams from the gateway's cache, whose writers lag, skip pages and evict entries, or else from the log.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use vatrena_gateway::hub_client::{IncomingMessage, MessagePage};
use vatrena_gateway::recent_messages::{Entry, Filter, Page, RecentMessages};
use vatrena_payments::Stream;
use vatrena_types::{FeedCursor, FeedPartition, Height, SettlementReceipt};

use super::{Check, Defect, Run, require};
use crate::xml::find_text;

/// It holds a few messages.
const CACHE_BYTES: usize = 8 << 10;

fn get_message_id(xml: &str) -> &str {
    match find_text(xml, "GrpHdr/MsgId") {
        "" => find_text(xml.split("<Assgnr>").next().unwrap(), "Id"),
        id => id,
    }
}

impl Run {
    /// Writes the entries among `receipts` that belong to `stream`, which is selected without a decryption.
    fn write_entries(
        &self,
        bank: usize,
        stream: Stream,
        receipts: &[SettlementReceipt],
    ) -> Vec<Entry> {
        let write_entry = |receipt: &SettlementReceipt| {
            let encrypted = SettlementReceipt {
                transaction: receipt.transaction.copy_undecoded(),
                ..receipt.clone()
            };
            (self.banks.create_agent(bank).select_stream(&encrypted))
                .filter(|&own| own == stream)?;
            Entry::new(receipt, stream, &self.banks.deliver_receipt(bank, receipt))
        };
        receipts.iter().filter_map(write_entry).collect()
    }

    /// Lets the writer of a random stream take or skip its next page. `indexes` are those of the writers in `feed`.
    fn advance_writer(
        &mut self,
        (bank, feed): (usize, &[SettlementReceipt]),
        cache: &RecentMessages,
        indexes: &mut [usize],
    ) {
        let stream = *Stream::ALL.choose(&mut self.random).unwrap();
        let head = FeedCursor::from_height(Height(self.banks.height + 1));
        let get_cursor = |index| match index {
            0 => FeedCursor::default(),
            _ => feed
                .get(index)
                .map_or(head, SettlementReceipt::get_position),
        };
        let start_index = indexes[stream as usize];
        let end_index = start_index + self.random.random_range(1..6);
        indexes[stream as usize] = end_index;
        if self.random.random_bool(0.15) {
            return;
        }
        let start = match self.defect {
            Some(Defect::GapUnreported) => cache.get_end(stream).unwrap(),
            _ => get_cursor(start_index),
        };
        let receipts = &feed[start_index.min(feed.len())..end_index.min(feed.len())];
        let entries = self.write_entries(bank, stream, receipts);
        cache.append_entries((stream, start..get_cursor(end_index)), entries, true);
    }

    pub fn read_inbox(&mut self) -> Check {
        let (bank, partition, start) = (
            self.choose_bank(),
            self.choose_partition(),
            self.choose_cursor(),
        );
        let lists = [&Stream::ALL[..], &[Stream::Instant], &[Stream::Ordinary]];
        let streams = lists
            .choose(&mut self.random)
            .unwrap()
            .iter()
            .copied()
            .collect();
        let (feed, mut log) = (
            self.list_entries(bank, FeedPartition::WHOLE),
            self.list_entries(bank, partition),
        );
        log.retain(|receipt| receipt.get_position() >= start);
        let (cache, mut indexes) = (
            RecentMessages::with_budget(CACHE_BYTES),
            Stream::ALL.map(|_| 0),
        );
        cache.start_at(FeedCursor::default());
        let (mut cursor, mut messages) = (start, Vec::new());
        while let Some(next) = log.iter().find(|receipt| receipt.get_position() >= cursor) {
            for _ in 0..self.random.random_range(0..4) {
                self.advance_writer((bank, &feed), &cache, &mut indexes);
            }
            let mut page = Page::new(cursor);
            let is_cached = cache.extend_page(&mut page, Filter { streams, partition });
            if !is_cached {
                let entries = (streams.iter()).flat_map(|stream| {
                    self.write_entries(bank, stream, std::slice::from_ref(next))
                });
                entries.for_each(|entry| page.add_entry(entry));
                page.next_cursor = next.get_position().get_successor();
            }
            if !page.is_empty() {
                self.count_event(format!(
                    "inbox page from the {}",
                    if is_cached { "cache" } else { "log" }
                ));
            }
            let json = page.format_json(&self.banks.network.genesis, false);
            messages.extend(
                serde_json::from_slice::<MessagePage>(&json)
                    .unwrap()
                    .messages,
            );
            cursor = page.next_cursor;
        }
        let expected = log
            .iter()
            .flat_map(|receipt| self.banks.deliver_receipt(bank, receipt));
        let expected = Vec::from_iter(expected.map(|message| message.xml).filter(|xml| {
            let is_instant = xml.contains(">INST<") || xml.contains("<FIToFIPmtStsRpt>");
            streams.contains(if is_instant {
                Stream::Instant
            } else {
                Stream::Ordinary
            })
        }));
        require!(
            messages
                .iter()
                .map(|message: &IncomingMessage| &message.xml)
                .eq(&expected),
            "invariant 5: {streams:?} of partition {partition} from {start} on have {messages:?}, expected {expected:?}"
        );
        self.check_message_ids(bank, &feed)
    }

    /// Requires that each `MsgId` is new, and that each `OrgnlMsgId` is one that the hub has sent or read.
    fn check_message_ids(&self, bank: usize, feed: &[SettlementReceipt]) -> Check {
        // Every message of every hub has this id.
        let mut ids = BTreeSet::from(["M".to_owned(), "A".to_owned()]);
        for receipt in feed {
            let payment = (receipt.transaction.get_original())
                .map_or(&receipt.transaction, |original| &original.transaction);
            let is_own = (payment.get_payment_header())
                .is_some_and(|header| usize::from(header.member) == bank);
            for message in self.banks.deliver_receipt(bank, receipt) {
                let (xml, original_id) = (&message.xml, find_text(&message.xml, "OrgnlMsgId"));
                let is_known = match is_own {
                    true => matches!(original_id, "" | "M"),
                    false => {
                        original_id.is_empty() || original_id != "M" && ids.contains(original_id)
                    }
                };
                // An instant payment that no answer can name is not delivered.
                require!(
                    is_known || payment.get_document().is_empty(),
                    "the hub of bank {bank} does not know the OrgnlMsgId of {xml}"
                );
                require!(
                    ids.insert(get_message_id(xml).to_owned()),
                    "{xml} repeats its MsgId"
                );
            }
        }
        Ok(())
    }
}
