//! Collects the errors of a payment file, so that one run names every invalid row.

use std::fmt::{self, Display};

/// The longest prefix of a cell that an error message quotes, in characters.
const MAX_QUOTED_CHARS: usize = 60;

/// Errors of a payment file, each with its 1-based line number.
#[derive(Debug, Default)]
pub struct Problems(Vec<(u64, String)>);

impl Problems {
    pub fn add_problem(&mut self, line: u64, message: impl Display) {
        self.0.push((line, message.to_string()));
    }

    /// Returns the value of `result`, or records its error against `line`.
    pub fn check_result<T>(&mut self, line: u64, result: Result<T, impl Display>) -> Option<T> {
        result.map_err(|error| self.add_problem(line, error)).ok()
    }

    /// Fails with every recorded error, in line order, if there is one.
    pub fn into_result(mut self) -> Result<(), Self> {
        self.0.sort_by_key(|(line, _)| *line);
        if self.0.is_empty() { Ok(()) } else { Err(self) }
    }
}

impl Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = if self.0.len() == 1 { "" } else { "s" };
        write!(
            formatter,
            "{} error{plural}; nothing was sent",
            self.0.len()
        )?;
        for (line, message) in &self.0 {
            write!(formatter, "\n  line {line}: {message}")?;
        }
        Ok(())
    }
}

impl std::error::Error for Problems {}

/// Quotes a cell for an error message: bounded in length, with control characters escaped.
pub fn quote_cell(cell: &str) -> String {
    match cell.char_indices().nth(MAX_QUOTED_CHARS) {
        Some((offset, _)) => format!("{:?}...", &cell[..offset]),
        None => format!("{cell:?}"),
    }
}

/// Maps non-decreasing byte offsets of a text to line numbers, in one pass over the text.
pub struct LineCounter<'a> {
    text: &'a [u8],
    offset: usize,
    line: u64,
}

impl<'a> LineCounter<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text: text.as_bytes(),
            offset: 0,
            line: 1,
        }
    }

    pub fn get_line(&mut self, offset: usize) -> u64 {
        let offset = offset.clamp(self.offset, self.text.len());
        let skipped = &self.text[self.offset..offset];
        self.line += skipped.iter().filter(|&&byte| byte == b'\n').count() as u64;
        self.offset = offset;
        self.line
    }
}
