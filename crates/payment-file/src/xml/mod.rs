//! XML within fixed limits: a streaming reader, trees of elements, and the grammar of ISO 20022.

mod conversion;
mod element;
mod grammar;
mod leaves;
mod reader;

pub use conversion::convert_message;
pub use element::Element;
pub use grammar::{check_message, sort_message};
pub use leaves::{Leaf, Leaves};
pub use reader::{Tag, UnexpectedText, XmlReader, check_is_blank};
