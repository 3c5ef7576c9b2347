//! A tree of XML elements without mixed content.

use std::sync::Arc;

use quick_xml::escape::{escape, partial_escape};

/// Only the prefix `xml` may be bound to it.
pub(super) const XML_NAMESPACE: &str = "http://www.w3.org/XML/1998/namespace";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Element {
    /// `None` if it is that of the parent.
    pub namespace: Option<Arc<str>>,
    pub name: String,
    pub attributes: Vec<Attribute>,
    /// Empty if there are children.
    pub text: String,
    pub children: Vec<Element>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attribute {
    /// Empty if the attribute has no prefix.
    pub namespace: String,
    pub name: String,
    pub value: String,
}

impl Element {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            ..Self::default()
        }
    }

    pub fn create_group(name: &str, children: impl IntoIterator<Item = Self>) -> Self {
        Self {
            children: children.into_iter().collect(),
            ..Self::new(name)
        }
    }

    /// Returns nested elements with the slash-separated names in `path`, the innermost of which has `text`.
    pub fn create_leaf(path: &str, text: impl Into<String>) -> Self {
        match path.split_once('/') {
            Some((name, rest)) => Self::create_group(name, [Self::create_leaf(rest, text)]),
            None => Self {
                text: text.into(),
                ..Self::new(path)
            },
        }
    }

    pub fn create_amount(name: &str, amount: String, currency: &str) -> Self {
        let attribute = Attribute {
            namespace: String::new(),
            name: "Ccy".to_owned(),
            value: currency.to_owned(),
        };
        Self {
            attributes: vec![attribute],
            ..Self::create_leaf(name, amount)
        }
    }

    /// Returns whether the element has `name`, and the namespace of its parent.
    pub fn has_name(&self, name: &str) -> bool {
        self.name == name && self.namespace.is_none()
    }

    /// Returns the `Ccy` attribute, which is the only attribute in ISO 20022.
    pub fn get_currency(&self) -> Option<&str> {
        let is_currency =
            |attribute: &&Attribute| attribute.name == "Ccy" && attribute.namespace.is_empty();
        Some(&self.attributes.iter().find(is_currency)?.value)
    }

    pub fn iter_children(&self, name: &str) -> impl Iterator<Item = &Self> {
        self.children
            .iter()
            .filter(move |child| child.has_name(name))
    }

    /// Follows the first child with each of the slash-separated names in `path`.
    pub fn find_element(&self, path: &str) -> Option<&Self> {
        path.split('/').try_fold(self, |parent, name| {
            parent.children.iter().find(|child| child.has_name(name))
        })
    }

    pub fn find_element_mut(&mut self, path: &str) -> Option<&mut Self> {
        path.split('/').try_fold(self, |parent, name| {
            parent
                .children
                .iter_mut()
                .find(|child| child.has_name(name))
        })
    }

    /// Removes the first child with `name`.
    pub fn take_child(&mut self, name: &str) -> Option<Self> {
        let index = self
            .children
            .iter()
            .position(|child| child.has_name(name))?;
        Some(self.children.remove(index))
    }

    /// Returns a copy with another `name`.
    pub fn copy_as(&self, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            ..self.clone()
        }
    }

    /// Returns the trimmed text at `path`, unless it is empty.
    pub fn find_text(&self, path: &str) -> Option<&str> {
        Some(self.find_element(path)?.text.trim()).filter(|text| !text.is_empty())
    }

    /// Appends the element to `output`, without whitespace between the tags.
    pub fn write_xml(&self, output: &mut String) {
        self.write_bounded_xml(output, usize::MAX);
    }

    /// Returns whether [`Self::write_xml`] appends over `max_bytes`. It writes hardly more than that.
    pub fn exceeds_size(&self, max_bytes: usize) -> bool {
        let mut output = String::with_capacity(2_048);
        self.write_bounded_xml(&mut output, max_bytes);
        output.len() > max_bytes
    }

    /// Omits the elements that would start after `max_bytes` of `output`.
    fn write_bounded_xml(&self, output: &mut String, max_bytes: usize) {
        if output.len() > max_bytes {
            return;
        }
        output.push('<');
        output.push_str(&self.name);
        if let Some(namespace) = &self.namespace {
            write_attribute(output, "xmlns", namespace);
        }
        for (
            index,
            Attribute {
                namespace,
                name,
                value,
            },
        ) in self.attributes.iter().enumerate()
        {
            match namespace.as_str() {
                "" => write_attribute(output, name, value),
                XML_NAMESPACE => write_attribute(output, &format!("xml:{name}"), value),
                _ => {
                    write_attribute(output, &format!("xmlns:a{index}"), namespace);
                    write_attribute(output, &format!("a{index}:{name}"), value);
                }
            }
        }
        output.push('>');
        output.push_str(&partial_escape(&self.text));
        for child in &self.children {
            child.write_bounded_xml(output, max_bytes);
        }
        output.push_str("</");
        output.push_str(&self.name);
        output.push('>');
    }

    pub fn write_children(&self, output: &mut String) {
        self.children
            .iter()
            .for_each(|child| child.write_xml(output));
    }
}

fn write_attribute(output: &mut String, name: &str, value: &str) {
    // A parser reads a literal tab or line feed in an attribute as a space.
    let value = escape(value).replace('\t', "&#9;").replace('\n', "&#10;");
    output.extend([" ", name, "=\"", &value, "\""]);
}
