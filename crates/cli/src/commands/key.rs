//! `vatrena key`: key files, for account holders and followers.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_node::key_file::{read_secret_key, write_secret_key};
use vatrena_types::SecretKey;

use crate::output::{Exit, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new secret key to FILE with mode 600, and print its public key
    Generate { file: PathBuf },
    /// Print the public key of the secret key in FILE
    Show { file: PathBuf },
}

pub fn run_command(command: Command) -> Result<Exit> {
    let key = match command {
        Command::Generate { file } => {
            let key = SecretKey::generate();
            write_secret_key(&file, &key)?;
            key
        }
        Command::Show { file } => read_secret_key(&file)?,
    };
    print_line(key.get_public_key())?;
    Ok(Exit::Success)
}
