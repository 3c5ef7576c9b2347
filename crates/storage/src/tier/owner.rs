//! The node to which a store belongs. No other node writes to it, or takes its log.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{PublicKey, ValidatorIndex};

use super::checkpoint::Checkpoint;
use super::remote_store::{PutMode, RemoteStore, encode_value};
use crate::Result;

const OBJECT_NAME: &str = "owner";

/// A validator keeps its store when its key is replaced, and a follower when it is admitted with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreOwner {
    /// `None` for a follower.
    pub member: Option<ValidatorIndex>,
    pub key: PublicKey,
}

fn describe_member(member: Option<ValidatorIndex>) -> String {
    member.map_or("a follower".to_owned(), |index| {
        format!("validator {index}")
    })
}

impl StoreOwner {
    /// Fails if the store is another node's, and returns the owner that it records. Without that object, as up to
    /// 0.6.0, the writer of `newest` is the owner, unless the manifest shows that this node has used the store.
    pub(super) fn check_store(
        &self,
        store: &RemoteStore,
        newest: Option<&Checkpoint>,
    ) -> Result<Option<Self>> {
        let has_used_store = store.store_id.lock().is_some();
        // A checkpoint identifies a validator, but no follower.
        let is_writer =
            self.member.is_some() && newest.is_some_and(|newest| newest.member == self.member);
        let recorded: Option<Self> =
            match store.read_with_retry(|| store.read_object(OBJECT_NAME, None))? {
                Ok(contents) => store.decode_value(OBJECT_NAME, &contents)?,
                Err(error) if error.is_corruption() || has_used_store || is_writer => None,
                Err(error) => return Err(error),
            };
        let other_member = match recorded {
            Some(owner) if owner.key == self.key => None,
            Some(owner) if owner.member.is_some() && owner.member == self.member => None,
            Some(owner) => Some(owner.member),
            None if has_used_store => None,
            None => (newest.map(|newest| newest.member)).filter(|member| *member != self.member),
        };
        match other_member {
            None => Ok(recorded),
            Some(member) => Err(store.create_unavailable(format!(
                "it belongs to {}, and this is another node; correct `store.location`. If the store and data/ are \
                 both copies of that node's, delete the object `{OBJECT_NAME}` in the copy",
                describe_member(member)
            ))),
        }
    }

    /// Records this owner in place of `recorded`, which [`Self::check_store`] has returned.
    pub(super) fn claim_store(&self, store: &RemoteStore, recorded: Option<Self>) -> Result<()> {
        let contents = encode_value(self);
        if recorded != Some(*self)
            && !(store.upload_object(OBJECT_NAME, &contents, PutMode::Create)).unwrap_or(false)
        {
            // The object is outdated or damaged, or another node has just written it.
            self.check_store(store, None)?;
            store.upload_object(OBJECT_NAME, &contents, PutMode::Overwrite)?;
        }
        Ok(())
    }
}
