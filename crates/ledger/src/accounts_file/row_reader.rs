//! Splits an accounts file into rows. That is the only step that cannot run in parallel, so it does nothing else.

use std::io::{self, Read};

use csv::StringRecord;

use super::{AccountsFileError, BUFFER_BYTES, COLUMNS, MAX_LINE_BYTES};

/// An unclosed quote joins any number of lines, so this limit is renewed for each record.
const MAX_RECORD_BYTES: u64 = MAX_LINE_BYTES + BUFFER_BYTES as u64;
const BLOCK_BYTES: usize = 4 << 20;
const PART_ROW_COUNT: usize = 4_096;

/// Keeps the bytes that pass through it, so that other threads can hash exactly what was parsed.
struct RecordingReader<R>(R, Vec<u8>);

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.extend_from_slice(&buffer[..length]);
        Ok(length)
    }
}

#[derive(Default)]
pub struct Rows {
    pub lines: Vec<u64>,
    /// The [`COLUMNS`] of each row.
    fields: StringRecord,
}

impl Rows {
    pub fn iter_rows(&self) -> impl Iterator<Item = (u64, [&str; COLUMNS.len()])> {
        let get_fields = |row: usize| {
            std::array::from_fn(|column| self.fields[row * COLUMNS.len() + column].trim())
        };
        self.lines.iter().copied().zip((0..).map(get_fields))
    }
}

pub struct Block {
    /// Those that follow the previous block's. They can extend beyond the last row.
    pub bytes: Vec<u8>,
    pub parts: Vec<Rows>,
}

pub struct RowReader<R> {
    reader: csv::Reader<io::Take<RecordingReader<R>>>,
    column_indexes: [usize; COLUMNS.len()],
    max_record_bytes: u64,
}

impl<R: Read> RowReader<R> {
    pub fn read_header(contents: R) -> Result<Self, AccountsFileError> {
        let source = RecordingReader(contents, Vec::new()).take(MAX_RECORD_BYTES);
        let mut reader = csv::ReaderBuilder::new()
            .buffer_capacity(BUFFER_BYTES / 2)
            .from_reader(source);
        let header = reader.headers().map_err(AccountsFileError::Syntax)?;
        let mut column_indexes = [0; COLUMNS.len()];
        for (index, column) in column_indexes.iter_mut().zip(COLUMNS) {
            let position = header
                .iter()
                .position(|name| name.trim().eq_ignore_ascii_case(column));
            *index = position.ok_or(AccountsFileError::MissingColumn(column))?;
        }
        Ok(Self {
            max_record_bytes: reader.position().byte(),
            reader,
            column_indexes,
        })
    }

    /// Returns the size of the longest record so far, with the empty lines before it.
    pub fn get_max_record_bytes(&self) -> u64 {
        self.max_record_bytes
    }

    /// Returns an empty block at the end of the file. It omits empty rows.
    pub fn read_block(&mut self) -> Result<Block, AccountsFileError> {
        let (mut record, mut parts) = (StringRecord::new(), Vec::<Rows>::new());
        while self.reader.get_ref().get_ref().1.len() < BLOCK_BYTES
            && self.read_record(&mut record)?
        {
            let fields = self.column_indexes.map(|index| &record[index]);
            if fields.iter().all(|field| field.trim().is_empty()) {
                continue;
            }
            if parts
                .last()
                .is_none_or(|rows| rows.lines.len() == PART_ROW_COUNT)
            {
                parts.push(Rows::default());
            }
            let rows = parts.last_mut().expect("a part was added");
            rows.lines
                .push(record.position().map_or(0, csv::Position::line));
            rows.fields.extend(fields);
        }
        let recorded = &mut self.reader.get_mut().get_mut().1;
        let bytes = std::mem::replace(recorded, Vec::with_capacity(recorded.capacity()));
        Ok(Block { bytes, parts })
    }

    fn read_record(&mut self, record: &mut StringRecord) -> Result<bool, AccountsFileError> {
        self.reader.get_mut().set_limit(MAX_RECORD_BYTES);
        let start = self.reader.position().clone();
        let has_record = self.reader.read_record(record);
        if self.reader.get_ref().limit() == 0 {
            return Err(AccountsFileError::LongLine(start.line()));
        }
        // The line feed of CRLF counts toward the next record.
        self.max_record_bytes = self
            .max_record_bytes
            .max(self.reader.position().byte() - start.byte() + 1);
        has_record.map_err(AccountsFileError::Syntax)
    }
}
