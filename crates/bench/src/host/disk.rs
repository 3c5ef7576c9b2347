//! The size of a running validator's data directory, and images of it for `rollback_disk`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Files up to this size may be rewritten in place, so they are copied while the process is
/// stopped. Larger ones are append-only segments, of which only the length has to be captured.
const MAX_IMMEDIATE_COPY_BYTES: u64 = 4 << 20;

/// A file prefix that remains to be copied.
pub struct DeferredCopy {
    source: io::Take<File>,
    destination: PathBuf,
}

impl DeferredCopy {
    pub fn finish_copy(mut self) -> io::Result<()> {
        io::copy(&mut self.source, &mut File::create(self.destination)?).map(drop)
    }
}

/// Starts copying the tree `source`, whose writer must be stopped. The writer may resume before
/// the returned copies are finished, which keeps its pause to a few milliseconds.
pub fn capture_directory(source: &Path, destination: &Path) -> io::Result<Vec<DeferredCopy>> {
    fs::create_dir_all(destination)?;
    let mut deferred = Vec::new();
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (metadata, destination) = (entry.metadata()?, destination.join(entry.file_name()));
        if metadata.is_dir() {
            deferred.extend(capture_directory(&entry.path(), &destination)?);
            continue;
        }
        let copy = DeferredCopy {
            source: File::open(entry.path())?.take(metadata.len()),
            destination,
        };
        if metadata.len() <= MAX_IMMEDIATE_COPY_BYTES {
            copy.finish_copy()?;
        } else {
            deferred.push(copy);
        }
    }
    Ok(deferred)
}

/// Returns the size of the files below `path`, without following links. A file that vanishes counts as empty.
pub fn measure_directory(path: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.file_type() {
        Ok(file_type) if file_type.is_dir() => measure_directory(&entry.path()),
        Ok(file_type) if file_type.is_file() => {
            entry.metadata().map_or(0, |metadata| metadata.len())
        }
        _ => 0,
    };
    (fs::read_dir(path).into_iter().flatten().flatten())
        .map(measure_entry)
        .sum()
}

/// Removes the file or tree at `path` if it exists.
pub fn remove_path(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn writes_after_the_capture_are_not_in_the_image() {
        let root = tempfile::tempdir().unwrap();
        let (source, image) = (root.path().join("data"), root.path().join("image"));
        fs::create_dir_all(source.join("segments")).unwrap();
        fs::write(source.join("checkpoint"), "old").unwrap();
        let mut segment = File::create(source.join("segments/0")).unwrap();
        let segment_bytes = vec![7; MAX_IMMEDIATE_COPY_BYTES as usize + 1];
        segment.write_all(&segment_bytes).unwrap();

        let deferred = capture_directory(&source, &image).unwrap();
        fs::write(source.join("checkpoint"), "new").unwrap();
        segment.write_all(b"appended").unwrap();
        deferred
            .into_iter()
            .for_each(|copy| copy.finish_copy().unwrap());

        assert_eq!(fs::read(image.join("checkpoint")).unwrap(), b"old");
        assert!(fs::read(image.join("segments/0")).unwrap() == segment_bytes);
    }
}
