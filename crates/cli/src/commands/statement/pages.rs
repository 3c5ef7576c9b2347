//! A statement as pages of camt.053. A page states its totals first, so its entries wait in a temporary file.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_client::Keyring;
use vatrena_payment_file::camt053::{
    BookedEntry, Page, StatementHeader, read_statement_id, write_page,
};
use vatrena_sender::output_file::StagedFile;

use super::entries::Entry;
use super::{Arguments, convert_to_time, write_output};
use crate::output::print_diagnostic;

const DEFAULT_PAGE_ENTRIES: usize = 100_000;
const STATEMENT_ID_DIGITS: usize = 28;

pub fn generate_statement_id() -> String {
    let number = rand::random::<u128>() >> (128 - 4 * STATEMENT_ID_DIGITS);
    format!("{number:0STATEMENT_ID_DIGITS$x}")
}

fn is_generated_id(id: &str) -> bool {
    id.len() == STATEMENT_ID_DIGITS && id.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Replaces no page until all are written, and the first one last, so that its file shows the statement to be complete.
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
        match &arguments.out {
            Some(path) => StagedFile::write_content(&get_page_path(path, page.number), |file| {
                Ok(write_page(file, header, &page, entries)?)
            })
            .map(Some),
            None => write_output(None, |output| write_page(output, header, &page, entries))
                .map(|()| None),
        }
    };
    let first = fill_page(Page::create_first(header, opening_balance))?;
    let (mut page, mut later_files) = (first.0, Vec::new());
    while !page.is_last {
        let next = fill_page(page.create_next())?;
        page = next.0;
        later_files.extend(write_spooled_page(next)?);
    }
    if let Some((first_file, path)) = write_spooled_page(first)?.zip(arguments.out.as_deref()) {
        if !later_files.is_empty() {
            first_file.delete_old_file();
        }
        (later_files.into_iter()).try_for_each(StagedFile::commit_content)?;
        delete_surplus_pages(path, page.number)?;
        first_file.commit_content()?;
    }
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

/// Deletes the pages after `page_count` that this command has written. Any other file with such a name stays.
fn delete_surplus_pages(first_path: &Path, page_count: usize) -> Result<()> {
    for number in list_surplus_page_numbers(first_path, page_count) {
        let path = get_page_path(first_path, number);
        if is_statement_page(&path, number) {
            fs::remove_file(&path).with_context(|| {
                format!("cannot delete {} of an earlier statement", path.display())
            })?;
        } else {
            print_diagnostic(format_args!(
                "warning: {} is no page of this statement; it is kept, since it is not recognized as an earlier one's",
                path.display()
            ));
        }
    }
    Ok(())
}

fn list_surplus_page_numbers(first_path: &Path, page_count: usize) -> Vec<usize> {
    let Ok(entries) = fs::read_dir(first_path.with_file_name(".")) else {
        // A directory may be writable without being readable.
        return (page_count + 1..)
            .take_while(|number| get_page_path(first_path, *number).exists())
            .collect();
    };
    let parse_number = |entry: fs::DirEntry| {
        let name = entry.file_name();
        (name.to_string_lossy().split('.'))
            .filter_map(|part| part.strip_prefix("page")?.parse().ok())
            .find(|number| get_page_path(first_path, *number).file_name() == Some(&name))
    };
    (entries.flatten().filter_map(parse_number))
        .filter(|number| *number > page_count)
        .collect()
}

/// Returns whether `path` is a regular file that this command has written as page `number`.
fn is_statement_page(path: &Path, number: usize) -> bool {
    let read_id = || read_statement_id(File::open(path)?, number);
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.is_file())
        && matches!(read_id(), Ok(Some(id)) if is_generated_id(&id))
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
