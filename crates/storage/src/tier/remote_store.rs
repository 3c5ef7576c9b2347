//! An object store whose answers count only while it has its identity.
//!
//! An absent bucket and an unmounted directory report every object as absent, and a write recreates the directory.

use std::fmt::{Debug, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Once};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_types::Digest;

use super::deferral::request_store_access;
use crate::files::encode_checksummed;
use crate::{Result, StorageError, decode_checksummed};

/// Of every object that is one Borsh value.
pub(super) const FORMAT_VERSION: u32 = 1;
const IDENTITY_NAME: &str = "identity";
/// An upload is read back in parts of this size.
const READ_BACK_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutMode {
    Overwrite,
    /// Fails with [`ErrorKind::AlreadyExists`] if the object exists.
    Create,
}

/// Blocking calls to an object store. Each has a timeout. An absent object is [`ErrorKind::NotFound`], and
/// one on a bad sector is [`ErrorKind::InvalidData`].
pub trait ObjectClient: Debug + Send + Sync {
    /// Returns the URL or the directory, for messages.
    fn get_location(&self) -> &str;

    /// Atomically and durably stores an object.
    fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> io::Result<()>;

    /// Returns the object, or as much of `range` as it has.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;

    /// Returns the full names of the objects in `directory`.
    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Like [`Self::list_objects`], for the names that sort after `offset`.
    fn list_objects_after(&self, directory: &str, offset: &str) -> io::Result<Vec<String>> {
        let mut names = self.list_objects(directory)?;
        names.retain(|name| name.as_str() > offset);
        Ok(names)
    }

    fn delete_object(&self, name: &str) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Identity {
    pub chain_id: Digest,
    pub store_id: u64,
}

#[derive(Debug)]
pub(super) struct RemoteStore {
    client: Arc<dyn ObjectClient>,
    pub chain_id: Digest,
    /// `None` until the node has used a store.
    pub store_id: Mutex<Option<u64>>,
    /// While it is set, reads fail at once, so that no reader waits for a store that is down.
    failure: Mutex<Option<StorageError>>,
    deletion_warning: Once,
}

impl RemoteStore {
    /// The store is unavailable until the first [`Self::check_identity`].
    pub fn new(client: Arc<dyn ObjectClient>, chain_id: Digest, store_id: Option<u64>) -> Self {
        let store = Self {
            client,
            chain_id,
            store_id: Mutex::new(store_id),
            failure: Mutex::default(),
            deletion_warning: Once::new(),
        };
        *store.failure.lock() = Some(store.create_unavailable("it has not answered yet"));
        store
    }

    pub fn get_location(&self) -> &str {
        self.client.get_location()
    }

    pub fn get_failure(&self) -> Option<StorageError> {
        self.failure.lock().clone()
    }

    pub fn create_unavailable(&self, cause: impl Display) -> StorageError {
        StorageError::StoreUnavailable {
            location: self.get_location().to_owned(),
            cause: cause.to_string(),
        }
    }

    pub fn create_corrupt(&self, name: &str, reason: &str) -> StorageError {
        StorageError::new_corrupt(&Path::new(self.get_location()).join(name), reason)
    }

    /// Returns `None` if the identity is absent or damaged.
    pub fn read_identity(&self) -> Result<Option<Identity>> {
        match self.client.read_object(IDENTITY_NAME, None) {
            Ok(contents) => self.decode_value(IDENTITY_NAME, &contents),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                Ok(None)
            }
            Err(error) => Err(self.create_unavailable(error)),
        }
    }

    /// Replaces only a damaged identity, since a write that has timed out may arrive after a later one.
    pub fn write_identity(&self, identity: Identity) -> Result<()> {
        let contents = encode_value(&identity);
        if !self.upload_object(IDENTITY_NAME, &contents, PutMode::Create)?
            && self.read_identity()?.is_none()
        {
            self.upload_object(IDENTITY_NAME, &contents, PutMode::Overwrite)?;
        }
        Ok(())
    }

    /// Returns the id of the store if it is the expected one, and records whether it is available.
    pub fn check_identity(&self) -> Result<u64> {
        let expected_id = *self.store_id.lock();
        let result = self.read_identity().and_then(|identity| match identity {
            None => Err(self.create_unavailable(
                "it has no intact identity object; mount it or, if it is new, run `vatrena store init`",
            )),
            Some(Identity { chain_id, .. }) if chain_id != self.chain_id => {
                Err(self.create_unavailable(format!("it belongs to the network with chain id {chain_id}")))
            }
            Some(Identity { store_id, .. }) if expected_id.is_some_and(|id| id != store_id) => {
                Err(self.create_unavailable(
                    "it is not the store to which this node has written; a copy of another node's data/ needs a copy of that node's store",
                ))
            }
            Some(identity) => Ok(identity.store_id),
        });
        *self.failure.lock() = result.as_ref().err().cloned();
        result
    }

    /// Stores an object and reads it back. Returns false if `mode` is [`PutMode::Create`], and another object has the name.
    pub fn upload_object(&self, name: &str, contents: &Bytes, mode: PutMode) -> Result<bool> {
        let is_new = match self.client.put_object(name, contents.clone(), mode) {
            // An earlier attempt may have succeeded without an answer.
            Err(error) if error.kind() == ErrorKind::AlreadyExists && mode == PutMode::Create => {
                false
            }
            Err(error) => {
                return Err(self.create_unavailable(format!("cannot write {name}: {error}")));
            }
            Ok(()) => true,
        };
        for (expected, offset) in contents
            .chunks(READ_BACK_BYTES)
            .zip((0..).step_by(READ_BACK_BYTES))
        {
            let stored = match (self.client)
                .read_object(name, Some(offset..offset + expected.len() as u64))
            {
                Err(error) if error.kind() == ErrorKind::InvalidData && !is_new => {
                    return Ok(false);
                }
                result => result.map_err(|error| {
                    self.create_unavailable(format!("cannot read {name} back: {error}"))
                })?,
            };
            if stored != expected {
                return match is_new {
                    true => {
                        Err(self
                            .create_unavailable(format!("{name} differs from what was written")))
                    }
                    false => Ok(false),
                };
            }
        }
        Ok(true)
    }

    /// An absent object is [`StorageError::Corrupt`] only if the store has its identity.
    pub fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.get_failure().map_or(Ok(()), Err)?;
        if !request_store_access() {
            return Err(self.create_unavailable("this thread must not wait for it"));
        }
        let create_error = |error| self.create_unavailable(format!("cannot read {name}: {error}"));
        match self.client.read_object(name, range.clone()) {
            Ok(contents) => return Ok(contents),
            Err(error) if error.kind() == ErrorKind::TimedOut => {
                return Err(self.failure.lock().insert(create_error(error)).clone());
            }
            Err(_) => self.check_identity()?,
        };
        // The store may have returned between the read and the check.
        self.client
            .read_object(name, range)
            .map_err(|error| match error.kind() {
                ErrorKind::NotFound => self.create_corrupt(name, "the object is missing"),
                ErrorKind::InvalidData => self.create_corrupt(name, &error.to_string()),
                _ => create_error(error),
            })
    }

    /// Calls `read_objects`. If that fails twice while the store answers other reads, its object `name` counts as
    /// damaged. That proves nothing, so it is only for an object that can be replaced, or whose loss is reported.
    pub fn read_replaceable<T>(
        &self,
        name: &str,
        read_objects: impl Fn() -> Result<T>,
    ) -> Result<T> {
        self.read_with_retry(read_objects)?
            .map_err(|error| match error.is_corruption() {
                true => error,
                false => self.create_corrupt(name, &error.to_string()),
            })
    }

    /// Calls `read_objects`, and once more if the store fails it. The inner error is that of the objects, and the outer
    /// one that of the whole store.
    pub fn read_with_retry<T>(&self, read_objects: impl Fn() -> Result<T>) -> Result<Result<T>> {
        let is_unavailable =
            |error: &StorageError| matches!(error, StorageError::StoreUnavailable { .. });
        let read_and_check = || match read_objects() {
            Err(error) if is_unavailable(&error) => self.check_identity().map(|_| Err(error)),
            Err(error) if error.is_corruption() => Ok(Err(error)),
            result => result.map(Ok),
        };
        match read_and_check()? {
            Err(error) if is_unavailable(&error) => read_and_check(),
            result => Ok(result),
        }
    }

    pub fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        self.list_objects_after(directory, "")
    }

    /// Returns the names in `directory` that sort after `offset`.
    pub fn list_objects_after(&self, directory: &str, offset: &str) -> Result<Vec<String>> {
        self.client
            .list_objects_after(directory, offset)
            .map_err(|error| self.create_unavailable(format!("cannot list {directory}: {error}")))
    }

    /// Deletes an object to which nothing refers, and returns whether it is gone. A failure costs only space, and a
    /// bucket may forbid deletions.
    pub fn discard_object(&self, name: &str) -> bool {
        match self.client.delete_object(name) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                self.deletion_warning.call_once(|| {
                    tracing::warn!(name, %error, "cannot delete an unused object; further failures are not logged");
                });
                false
            }
            _ => true,
        }
    }

    /// Returns `None` if `contents` is damaged.
    pub fn decode_value<T: BorshDeserialize>(
        &self,
        name: &str,
        contents: &[u8],
    ) -> Result<Option<T>> {
        let path = Path::new(self.get_location()).join(name);
        match decode_checksummed(&path.into(), contents, FORMAT_VERSION) {
            Err(error) if error.is_corruption() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Stores two copies of a value on which many objects depend, under its digest.
    pub fn upload_duplicated(
        &self,
        directory: &str,
        value: &impl BorshSerialize,
    ) -> Result<Digest> {
        let contents = encode_value(value);
        let digest = hash_object(&contents);
        for name in list_copy_names(directory, digest) {
            self.upload_object(&name, &contents, PutMode::Overwrite)?;
        }
        Ok(digest)
    }

    pub fn read_duplicated<T: BorshDeserialize>(
        &self,
        directory: &str,
        digest: Digest,
    ) -> Result<T> {
        let [first, second] = list_copy_names(directory, digest);
        let contents = self.read_by_digest(&first, digest).or_else(|error| {
            self.read_by_digest(&second, digest)
                .map_err(|other| if other.is_corruption() { error } else { other })
        })?;
        self.decode_value(&first, &contents)?
            .ok_or_else(|| self.create_corrupt(&first, "it cannot be decoded"))
    }

    /// Writes a damaged copy again from the other one, and returns whether it did.
    pub fn repair_duplicated(&self, directory: &str, digest: Digest) -> Result<bool> {
        let names = list_copy_names(directory, digest);
        match names
            .each_ref()
            .map(|name| self.read_by_digest(name, digest))
        {
            [Ok(contents), Err(_)] => self.upload_object(&names[1], &contents, PutMode::Overwrite),
            [Err(_), Ok(contents)] => self.upload_object(&names[0], &contents, PutMode::Overwrite),
            _ => Ok(false),
        }
    }

    pub fn read_by_digest(&self, name: &str, digest: Digest) -> Result<Bytes> {
        let contents = self.read_object(name, None)?;
        match hash_object(&contents) == digest {
            true => Ok(contents),
            false => Err(self.create_corrupt(name, "the object does not have its digest")),
        }
    }
}

pub(super) fn encode_value(value: &impl BorshSerialize) -> Bytes {
    encode_checksummed(FORMAT_VERSION, value).into()
}

pub(super) fn hash_object(contents: &[u8]) -> Digest {
    Digest::hash_value("vatrena/6/object", &contents)
}

pub(super) fn list_copy_names(directory: &str, digest: Digest) -> [String; 2] {
    ["first", "second"].map(|copy| format!("{directory}/{digest}.{copy}"))
}
