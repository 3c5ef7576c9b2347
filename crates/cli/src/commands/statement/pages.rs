//! A statement as pages of camt.053. A page states its totals first, so its entries wait in a temporary file.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_client::Keyring;
use vatrena_payment_file::camt053::{BookedEntry, Page, StatementHeader, write_page};

use super::entries::Entry;
use super::{Arguments, convert_to_time, write_output};
use crate::output::print_diagnostic;

const DEFAULT_PAGE_ENTRIES: usize = 100_000;

/// Writes the first page last, so that its file shows the statement to be complete.
pub fn write_pages(
    arguments: &Arguments,
    header: &StatementHeader,
    opening_balance: i128,
    entries: impl Iterator<Item = io::Result<Entry>>,
    keyring: &Keyring,
) -> Result<()> {
    let max_entry_count = match arguments.out {
        Some(_) => arguments
            .page_entries
            .map_or(DEFAULT_PAGE_ENTRIES, usize::from),
        None => usize::MAX,
    };
    let mut entries = entries.peekable();
    let mut fill_page = |mut page: Page| {
        let mut spool =
            BufWriter::new(tempfile::tempfile().context("cannot create a temporary file")?);
        for entry in entries.by_ref().take(max_entry_count) {
            let entry = entry?;
            entry
                .serialize(&mut spool)
                .context("cannot write a temporary file")?;
            page.add_entry(&convert_entry(entry)?);
        }
        page.is_last = entries.peek().is_none();
        let mut file = spool
            .into_inner()
            .context("cannot write a temporary file")?;
        file.rewind()?;
        anyhow::Ok((page, file))
    };
    let write_spooled_page = |(page, file): (Page, File)| {
        let mut spool = BufReader::new(file);
        let entries = (0..page.count_entries()).map(|_| {
            let entry = Entry::deserialize_reader(&mut spool)?;
            // The file has only the encrypted payloads.
            keyring.try_decrypt(&entry.transaction);
            convert_entry(entry)
        });
        let path = arguments
            .out
            .as_deref()
            .map(|path| get_page_path(path, page.number));
        write_output(path.as_deref(), |output| {
            write_page(output, header, &page, entries)
        })
    };
    let first = fill_page(Page::create_first(header, opening_balance))?;
    let mut page = first.0;
    while !page.is_last {
        let next = fill_page(page.create_next())?;
        page = next.0;
        write_spooled_page(next)?;
    }
    write_spooled_page(first)?;
    if let Some(path) = arguments.out.as_deref().filter(|_| page.number > 1) {
        let last_path = get_page_path(path, page.number);
        print_diagnostic(format_args!(
            "{} pages, from {} to {}",
            page.number,
            path.display(),
            last_path.display()
        ));
    }
    Ok(())
}

fn get_page_path(first_path: &Path, number: usize) -> PathBuf {
    match number {
        1 => first_path.to_owned(),
        _ => first_path
            .with_extension(format!("page{number}"))
            .with_added_extension(first_path.extension().unwrap_or_default()),
    }
}

fn convert_entry(entry: Entry) -> io::Result<BookedEntry> {
    Ok(BookedEntry {
        position: entry.position,
        time: convert_to_time(entry.timestamp_ms)?,
        amount: entry.amount,
        counterparty: entry.counterparty,
        transaction: entry.transaction,
    })
}
