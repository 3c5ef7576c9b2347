//! `accounts.csv`: the customer accounts with which a ledger opens.
//!
//! ```text
//! account,member,currency,key,balance,credit_limit
//! alice,bank-a,EUR,3b6a27bc...8b59da29,1000000.00,0.00
//! ```
//!
//! `member` is a validator's name, `key` is hexadecimal and amounts are decimal. Each opening balance is
//! issued by the currency's issuer. The genesis file pins the file's bytes with `accounts_sha256`.

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};

use csv::StringRecord;
use foldhash::HashMap;
use sha2::{Digest as _, Sha256};
use vatrena_types::{
    AccountId, CurrencyCode, Digest, Genesis, PublicKey, Role, ValidatorIndex, format_amount,
    parse_amount,
};

use crate::transfers::transfer_funds;
use crate::{AccountState, Ledger, LedgerError, salts};

/// Over ten million of the longest rows. The file is never in memory as a whole.
pub const MAX_FILE_BYTES: u64 = 4 << 30;
pub const MAX_LINE_BYTES: u64 = 64 << 10;
const BUFFER_BYTES: usize = 64 << 10;

const FILE_NAME: &str = "accounts.csv";

const COLUMNS: [&str; 6] = [
    "account",
    "member",
    "currency",
    "key",
    "balance",
    "credit_limit",
];
/// No valid row is shorter, which bounds the memory reserved for a file of empty lines.
const MIN_ROW_BYTES: usize = 77;

#[derive(Debug, thiserror::Error)]
pub enum AccountsFileError {
    #[error("the genesis file requires {FILE_NAME} with SHA-256 {0}, but there is none")]
    Missing(Digest),
    #[error("{FILE_NAME} is present, but the genesis file has no accounts_sha256")]
    NotPinned,
    #[error("{FILE_NAME} has SHA-256 {actual}, but the genesis file requires {expected}")]
    DigestMismatch { actual: Digest, expected: Digest },
    #[error("{FILE_NAME} has no column {0}: expected the comma-separated header {header}", header = COLUMNS.join(","))]
    MissingColumn(&'static str),
    #[error("cannot read {FILE_NAME}: {0}")]
    Read(#[from] io::Error),
    #[error("cannot read {FILE_NAME}: it has more than {MAX_FILE_BYTES} bytes")]
    TooLarge,
    #[error("{FILE_NAME} line {0}: it has more than {MAX_LINE_BYTES} bytes")]
    LongLine(u64),
    #[error("{FILE_NAME} is malformed: {0}")]
    Syntax(csv::Error),
    #[error("{FILE_NAME} line {line}: {reason}")]
    Row { line: u64, reason: String },
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

/// One opening account. Amounts are in minor units.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountRow {
    pub account: AccountId,
    /// The name of the member's validator.
    pub member: AccountId,
    pub currency: CurrencyCode,
    pub key: PublicKey,
    pub balance: u64,
    pub credit_limit: u64,
}

/// Builds the contents of an accounts file.
#[derive(Debug)]
pub struct AccountsWriter {
    contents: Vec<u8>,
}

impl Default for AccountsWriter {
    fn default() -> Self {
        Self {
            contents: format!("{}\n", COLUMNS.join(",")).into_bytes(),
        }
    }
}

impl AccountsWriter {
    /// Appends `row`, whose currency has `decimals` decimal digits. No field needs quoting.
    pub fn write_row(&mut self, row: &AccountRow, decimals: u8) {
        let AccountRow {
            account,
            member,
            currency,
            key,
            ..
        } = row;
        let [balance, credit_limit] =
            [row.balance, row.credit_limit].map(|amount| format_amount(amount, decimals));
        writeln!(
            self.contents,
            "{account},{member},{currency},{key},{balance},{credit_limit}"
        )
        .expect("writing to a vector succeeds");
    }

    /// Returns the contents, and their digest for `accounts_sha256`.
    pub fn finish_file(self) -> (Vec<u8>, Digest) {
        let digest = compute_sha256(&self.contents);
        (self.contents, digest)
    }
}

/// Returns the value of `accounts_sha256` for a file; `sha256sum` prints the same.
pub fn compute_sha256(contents: &[u8]) -> Digest {
    Digest::hash_parts(&[contents])
}

/// Computes the SHA-256 of the bytes that pass through it.
struct HashingReader<R>(R, Sha256);

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.update(&buffer[..length]);
        Ok(length)
    }
}

impl<R> HashingReader<R> {
    fn check_digest(self, expected: Digest) -> Result<(), AccountsFileError> {
        let actual = Digest(self.1.finalize().into());
        if actual == expected {
            return Ok(());
        }
        Err(AccountsFileError::DigestMismatch { actual, expected })
    }
}

/// Checks the limits and the digest of `file`, and returns an upper bound on its rows.
fn count_rows(file: impl Read, expected: Digest) -> Result<usize, AccountsFileError> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, HashingReader(file, Sha256::new()));
    let (mut size_bytes, mut row_count) = (0, 0);
    for line in 1.. {
        let length = (&mut reader).take(MAX_LINE_BYTES + 1).skip_until(b'\n')?;
        size_bytes += length as u64;
        row_count += usize::from(length >= MIN_ROW_BYTES);
        match length as u64 {
            0 => break,
            _ if size_bytes > MAX_FILE_BYTES => return Err(AccountsFileError::TooLarge),
            1..=MAX_LINE_BYTES => {}
            _ => return Err(AccountsFileError::LongLine(line)),
        }
    }
    reader.into_inner().check_digest(expected)?;
    Ok(row_count)
}

/// Checks `contents` against the genesis file and adds its accounts to `ledger`.
pub(crate) fn open_accounts(
    ledger: &mut Ledger,
    genesis: &Genesis,
    contents: Option<impl Read + Seek>,
) -> Result<(), AccountsFileError> {
    let (mut contents, expected) = match (contents, genesis.accounts_sha256) {
        (None, None) => return Ok(()),
        (None, Some(expected)) => return Err(AccountsFileError::Missing(expected)),
        (Some(_), None) => return Err(AccountsFileError::NotPinned),
        (Some(contents), Some(expected)) => (contents, expected),
    };
    if contents.seek(io::SeekFrom::End(0))? > MAX_FILE_BYTES {
        return Err(AccountsFileError::TooLarge);
    }
    contents.rewind()?;
    ledger.reserve_accounts(count_rows(&mut contents, expected)?);
    contents.rewind()?;

    let members = genesis
        .validators
        .iter()
        .map(|validator| validator.name.as_str())
        .zip(ValidatorIndex::iter_below(genesis.validators.len()))
        .collect();
    // The limit is renewed for each record, since an unclosed quote joins any number of lines.
    let max_record_bytes = MAX_LINE_BYTES + BUFFER_BYTES as u64;
    let mut seed_reader = HashingReader(contents, salts::create_seed_hasher());
    let source = HashingReader(&mut seed_reader, Sha256::new()).take(max_record_bytes);
    let mut reader = csv::Reader::from_reader(source);
    let column_indexes = find_columns(reader.headers().map_err(AccountsFileError::Syntax)?)?;
    let mut record = StringRecord::new();
    loop {
        reader.get_mut().set_limit(max_record_bytes);
        let line = reader.position().line();
        let has_record = reader.read_record(&mut record);
        if reader.get_ref().limit() == 0 {
            return Err(AccountsFileError::LongLine(line));
        }
        if !has_record.map_err(AccountsFileError::Syntax)? {
            break;
        }
        let fields = column_indexes.map(|index| record[index].trim());
        if fields.iter().any(|field| !field.is_empty()) {
            let line = record.position().map_or(0, csv::Position::line);
            open_account(ledger, genesis, &members, fields)
                .map_err(|reason| AccountsFileError::Row { line, reason })?;
        }
    }
    // The file may have changed since its rows were counted.
    reader.into_inner().into_inner().check_digest(expected)?;
    if ledger.get_directory().is_some() {
        salts::salt_opening_accounts(ledger, seed_reader.1);
    }
    Ok(())
}

fn find_columns(header: &StringRecord) -> Result<[usize; COLUMNS.len()], AccountsFileError> {
    let mut indexes = [0; COLUMNS.len()];
    for (index, column) in indexes.iter_mut().zip(COLUMNS) {
        let position = header
            .iter()
            .position(|name| name.trim().eq_ignore_ascii_case(column));
        *index = position.ok_or(AccountsFileError::MissingColumn(column))?;
    }
    Ok(indexes)
}

fn open_account(
    ledger: &mut Ledger,
    genesis: &Genesis,
    members: &HashMap<&str, ValidatorIndex>,
    [account, member, currency, key, balance, credit_limit]: [&str; COLUMNS.len()],
) -> Result<(), String> {
    let id: AccountId = name_column("account", account.parse())?;
    if genesis.has_only_checked_ids() {
        name_column("account", id.check_normal_form())?;
    }
    let member = *members
        .get(member)
        .ok_or_else(|| format!("member {member:?} is not in the genesis file"))?;
    if let Some(directory) = ledger.get_directory() {
        let member_name = genesis.validators[member].name;
        name_column("account", directory.check_ownership(member_name, id))?;
    }
    let currency = name_column("currency", currency.parse())?;
    let (decimals, issuer) = genesis
        .find_currency(currency)
        .map(|currency| currency.decimals)
        .zip(ledger.find_issuer(currency))
        .ok_or_else(|| format!("currency {currency} is not in the genesis file"))?;
    let key: PublicKey = name_column("key", key.parse())?;
    if key.has_small_order() {
        return Err(format!(
            "key {key} has small order, so anyone can sign for it"
        ));
    }
    let balance = name_column("balance", parse_amount(balance, decimals))?;
    let account = AccountState {
        credit_limit: name_column("credit_limit", parse_amount(credit_limit, decimals))?,
        ..AccountState::new(id, Role::Customer { member, currency }, key)
    };
    let index = ledger
        .insert_account(account)
        .map_err(|error| error.to_string())?;
    if balance > 0 && transfer_funds(ledger, issuer, index, balance, None).is_err() {
        return Err(format!(
            "the {currency} balances exceed 2^63 - 1 minor units in total"
        ));
    }
    Ok(())
}

fn name_column<T>(column: &str, parsed: Result<T, impl Display>) -> Result<T, String> {
    parsed.map_err(|error| format!("column {column}: {error}"))
}
