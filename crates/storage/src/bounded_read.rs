//! Reads of files that a user names, whose size is therefore arbitrary.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// The limit for configuration, genesis, descriptor and key files. A TOML parser needs many times
/// the size of its input.
pub const MAX_TEXT_FILE_BYTES: u64 = 4 << 20;

/// Returns the content of `path`, which may be a pipe or a device, unless it exceeds `max_bytes`.
pub fn read_bounded(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let (length, mut content) = (file.metadata()?.len(), Vec::new());
    if length <= max_bytes {
        content.reserve_exact(length as usize);
        file.take(max_bytes + 1).read_to_end(&mut content)?;
    }
    if length.max(content.len() as u64) > max_bytes {
        let message = format!("it has more than {max_bytes} bytes");
        return Err(io::Error::new(ErrorKind::FileTooLarge, message));
    }
    Ok(content)
}

/// Returns the content of a UTF-8 file of at most [`MAX_TEXT_FILE_BYTES`].
pub fn read_bounded_text(path: &Path) -> io::Result<String> {
    String::from_utf8(read_bounded(path, MAX_TEXT_FILE_BYTES)?)
        .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
