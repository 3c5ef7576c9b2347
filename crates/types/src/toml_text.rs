//! Parses TOML files with errors that quote no line, since a file may be a key that was passed by mistake.

use serde::de::DeserializeOwned;

/// The start of a secret key in a key file.
const SECRET_KEY_MARKER: &str = "vatrena-secret-key";

#[derive(Debug, thiserror::Error)]
#[error("TOML error at line {line_number}: {message}")]
pub struct TomlError {
    line_number: usize,
    message: String,
}

pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|mut error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let preceding_bytes = text.bytes().take(offset);
        // Without the input, the error names the field instead of quoting the line.
        error.set_input(None);
        let mut message = error.to_string().trim_end().replace('\n', " ");
        if message.contains(SECRET_KEY_MARKER) {
            message = "unexpected secret key".to_owned();
        }
        TomlError {
            line_number: 1 + preceding_bytes.filter(|&byte| byte == b'\n').count(),
            message,
        }
    })
}
