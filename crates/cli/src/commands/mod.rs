//! One module per subcommand, each with its arguments and `run_command`.

pub mod account;
mod approval;
pub mod archive;
pub mod audit;
pub mod balance;
pub mod change;
pub mod credential;
pub mod demo;
pub mod devnet;
mod directory;
pub mod evidence;
pub mod feed;
mod first_start;
pub mod follower;
pub mod genesis;
pub mod key;
pub mod log;
pub mod lookup;
pub mod member;
pub mod node;
pub mod pay;
pub mod pay_file;
pub mod probe;
pub mod recovery;
pub mod statement;
pub mod status;
pub mod verify;
