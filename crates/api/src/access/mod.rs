//! Credentials, their scopes and their quotas.

pub(crate) mod exemptions;
pub(crate) mod permits;
pub(crate) mod principal;
pub(crate) mod principals;
pub(crate) mod quota;
