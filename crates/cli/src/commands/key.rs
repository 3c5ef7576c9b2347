//! `vatrena key`: key files, for account holders and followers.

use std::path::PathBuf;

use anyhow::Result;
use vatrena_keys::{SigningKey, Token, read_public_key};

use crate::output::{Exit, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new key to FILE with mode 600, and print its public key
    Generate {
        file: PathBuf,
        /// Generate it in the PKCS#11 token that this file describes; FILE then only refers to it
        #[arg(long, value_name = "FILE")]
        token: Option<PathBuf>,
    },
    /// Write a FILE that refers to an Ed25519 key pair in a PKCS#11 token, and print its public key
    Link {
        file: PathBuf,
        /// The file that describes the token
        #[arg(long, value_name = "FILE")]
        token: PathBuf,
        /// The label of the public key in the token
        #[arg(long)]
        label: String,
    },
    /// Print the public key of the key in FILE
    Show { file: PathBuf },
}

pub fn run_command(command: Command) -> Result<Exit> {
    let public_key = match command {
        Command::Generate { file, token } => {
            let token = token.as_deref().map(Token::read_file).transpose()?;
            SigningKey::generate_file(&file, token.as_ref())?.get_public_key()
        }
        Command::Link { file, token, label } => {
            SigningKey::link_file(&file, &Token::read_file(&token)?, &label)?.get_public_key()
        }
        Command::Show { file } => read_public_key(&file)?,
    };
    print_line(public_key)?;
    Ok(Exit::Success)
}
