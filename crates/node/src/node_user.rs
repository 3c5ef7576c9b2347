//! Lets a command that root has started continue as the node's user.
//!
//! That user controls the node's directory, so root trusts no link or directory that it may have placed.

use std::ffi::CString;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, Uid, User, initgroups, setgid, setgroups, setuid};

use crate::config::NodeDirectory;

const ROOT_ID: u32 = 0;
/// Ends the resolution of a loop of links.
const MAX_PATH_ENTRIES: usize = 1_024;

/// Continues as the owner of the node's batches, so that the node can read whatever this process
/// writes and reads back.
pub fn switch_to_node_user(node: &NodeDirectory) -> Result<()> {
    let batches_directory = node.get_batches_directory();
    let mut entries = Vec::new();
    list_path_entries(&batches_directory, &mut entries)
        .with_context(|| format!("cannot read {}", batches_directory.display()))?;
    let (_, metadata) = entries.last().expect("the path is not empty");
    let (user_id, group_id) = (metadata.uid(), metadata.gid());
    let own_id = rustix::process::geteuid().as_raw();
    if own_id != ROOT_ID {
        ensure!(
            own_id == user_id,
            "{} belongs to user {user_id}; run the command as that user or as root",
            batches_directory.display()
        );
        return Ok(());
    }
    let data_directory = node.get_data_directory();
    let data_entry = (data_directory.clone(), data_directory.metadata()?);
    let links = entries.iter().filter(|(_, metadata)| metadata.is_symlink());
    for (path, metadata) in links.chain([&data_entry]) {
        ensure!(
            [ROOT_ID, user_id].contains(&metadata.uid()),
            "{} belongs to user {}, but leads to batches of user {user_id}; run the command as the node's user",
            path.display(),
            metadata.uid()
        );
    }
    if user_id == ROOT_ID {
        return Ok(());
    }
    switch_user(user_id.into(), group_id.into())
        .with_context(|| format!("cannot switch to user {user_id}"))
}

/// Like [`switch_to_node_user`], for a node without data. Its user is the owner of its key.
pub fn switch_to_key_owner(node: &NodeDirectory) -> Result<()> {
    let path = crate::identity::find_key_path(node);
    let metadata = path
        .symlink_metadata()
        .with_context(|| format!("cannot read {}", path.display()))?;
    let (user_id, group_id) = (metadata.uid(), metadata.gid());
    if user_id == rustix::process::geteuid().as_raw() || user_id == ROOT_ID {
        return Ok(());
    }
    switch_user(user_id.into(), group_id.into()).with_context(|| {
        format!(
            "{} belongs to user {user_id}; run the command as that user or as root",
            path.display()
        )
    })
}

/// Takes the ids, and the further groups that the user database lists for that user.
fn switch_user(user_id: Uid, group_id: Gid) -> Result<()> {
    match User::from_uid(user_id)? {
        Some(user) => initgroups(&CString::new(user.name)?, user.gid)?,
        None => setgroups(&[])?,
    }
    setgid(group_id)?;
    Ok(setuid(user_id)?)
}

/// Appends each directory and link that the resolution of `path` passes, and last its result.
fn list_path_entries(path: &Path, entries: &mut Vec<(PathBuf, Metadata)>) -> io::Result<()> {
    let mut resolved = PathBuf::new();
    let mut remaining = std::path::absolute(path)?;
    loop {
        let mut components = remaining.components();
        let Some(component) = components.next() else {
            return Ok(());
        };
        let suffix = components.as_path();
        resolved.push(component);
        let metadata = resolved.symlink_metadata()?;
        let is_link = metadata.is_symlink();
        entries.push((resolved.clone(), metadata));
        if entries.len() > MAX_PATH_ENTRIES {
            return Err(rustix::io::Errno::LOOP.into());
        }
        remaining = if is_link {
            let target = resolved.read_link()?;
            resolved.pop();
            target.join(suffix)
        } else {
            suffix.to_owned()
        };
    }
}
