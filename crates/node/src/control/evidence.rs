//! Stored evidence of equivocation: one file per validator, named by its index.

use std::{io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use vatrena_types::ValidatorIndex;

const FILE_PREFIX: &str = "equivocation-";
const FILE_SUFFIX: &str = ".evidence";

/// Returns the accused validator and the name of each evidence file in `directory`.
pub fn list_files(directory: &Path) -> Result<Vec<(ValidatorIndex, String)>> {
    let entries = match std::fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    let parse_name = |name: String| {
        let validator = name
            .strip_prefix(FILE_PREFIX)?
            .strip_suffix(FILE_SUFFIX)?
            .parse()
            .ok()?;
        Some((validator, name))
    };
    let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    let mut files: Vec<_> = names.filter_map(parse_name).collect();
    files.sort();
    Ok(files)
}
