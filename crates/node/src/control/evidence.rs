//! Stored evidence of equivocation: one file per validator, named by its index.

use std::{io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use vatrena_consensus::Equivocation;
use vatrena_types::{Committee, ValidatorIndex};

use crate::evidence_file::{Evidence, EvidenceFile};

const FILE_PREFIX: &str = "equivocation-";
const FILE_SUFFIX: &str = ".evidence";

/// Stores `evidence`, replacing any earlier evidence against the same validator.
pub(super) fn write_file(
    directory: &Path,
    committee: &Committee,
    evidence: &Equivocation,
) -> Result<()> {
    let validator = committee.get_leader(evidence.get_view());
    let file = EvidenceFile::new(committee, Evidence::Equivocation(Box::new(*evidence)));
    Ok(file.write_file(directory, &format!("{FILE_PREFIX}{validator}{FILE_SUFFIX}"))?)
}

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
