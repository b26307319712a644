package com.wakefield.wex.fix.message;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Valid samples of the fields of FIX 4.4, from QuickFIX/J's dictionary. It shares no code with the exchange's. */
final class StandardFields {
    private static final Element ROOT = loadDictionary();
    private static final Map<String, Element> FIELDS = indexChildren("fields", "name");
    private static final Map<String, Element> COMPONENTS = indexChildren("components", "name");
    private static final Map<String, Element> MESSAGES = indexChildren("messages", "msgtype");

    /**
     * One value of a field.
     *
     * @param text the field, after the fields that must precede it: the start of its groups, or its length
     * @param leadingTag the first tag of {@code text}
     */
    record Sample(int tag, String value, String text, int leadingTag) {}

    private StandardFields() {}

    static List<Integer> listTags() {
        return FIELDS.values().stream().map(StandardFields::getTag).toList();
    }

    static List<String> listMsgTypes() {
        return List.copyOf(MESSAGES.keySet());
    }

    /** Returns a sample of each field of the header, body and trailer, and of each value of an enumeration. */
    static List<Sample> listSamples(String msgType) {
        List<Sample> samples = new ArrayList<>();
        for (Element section : List.of(getSection("header"), MESSAGES.get(msgType), getSection("trailer"))) {
            addSamples(section, "", samples);
        }
        return samples;
    }

    private static void addSamples(Element parent, String groupStart, List<Sample> samples) {
        List<Element> members = expandComponents(parent);
        for (int index = 0; index < members.size(); index++) {
            Element field = getField(members.get(index));
            String prefix = groupStart.isEmpty() || index == 0 ? groupStart : groupStart + formatField(members.get(0));
            if (members.get(index).getTagName().equals("group")) {
                String start = prefix + getTag(field) + "=1|";
                Element delimiter = expandComponents(members.get(index)).get(0);
                samples.add(createSample(field, "1", start + formatField(delimiter)));
                addSamples(members.get(index), start, samples);
            } else if (field.getAttribute("type").equals("DATA")) {
                String text = prefix + getTag(getField(members.get(index - 1))) + "=3|" + getTag(field) + "=a|b|";
                samples.add(createSample(getField(members.get(index - 1)), "3", text));
                samples.add(createSample(field, "a|b", text));
            } else if (!field.getAttribute("type").equals("LENGTH") || getTag(field) == 383) {
                listValues(field)
                        .forEach(value ->
                                samples.add(createSample(field, value, prefix + getTag(field) + "=" + value + "|")));
            }
        }
    }

    private static Sample createSample(Element field, String value, String text) {
        int leadingTag = Integer.parseInt(text.substring(0, text.indexOf('=')));
        return new Sample(getTag(field), value, text.substring(0, text.length() - 1), leadingTag);
    }

    private static String formatField(Element member) {
        return getTag(getField(member)) + "=" + listValues(getField(member)).get(0) + "|";
    }

    private static List<String> listValues(Element field) {
        if (field.getAttribute("type").equals("BOOLEAN")) {
            return List.of("N", "Y");
        }
        if (!listChildren(field).isEmpty()) {
            return listChildren(field).stream()
                    .map(value -> value.getAttribute("enum"))
                    .toList();
        }
        return List.of(
                switch (field.getAttribute("type")) {
                    case "UTCTIMESTAMP" -> "20300101-12:00:00";
                    case "LOCALMKTDATE" -> "20300101";
                    case "MONTHYEAR" -> "203001";
                    case "CURRENCY" -> "EUR";
                    default -> "5";
                });
    }

    private static List<Element> expandComponents(Element parent) {
        return listChildren(parent).stream()
                .flatMap(child -> (child.getTagName().equals("component")
                                ? expandComponents(requireNonNull(COMPONENTS.get(child.getAttribute("name"))))
                                : List.of(child))
                        .stream())
                .toList();
    }

    private static Element getField(Element member) {
        return requireNonNull(FIELDS.get(member.getAttribute("name")));
    }

    private static int getTag(Element field) {
        return Integer.parseInt(field.getAttribute("number"));
    }

    private static Element getSection(String name) {
        return (Element) ROOT.getElementsByTagName(name).item(0);
    }

    private static Map<String, Element> indexChildren(String section, String keyAttribute) {
        return listChildren(getSection(section)).stream()
                .collect(Collectors.toMap(child -> child.getAttribute(keyAttribute), Function.identity()));
    }

    private static List<Element> listChildren(Element parent) {
        NodeList children = parent.getChildNodes();
        return IntStream.range(0, children.getLength())
                .mapToObj(children::item)
                .filter(Element.class::isInstance)
                .map(Element.class::cast)
                .toList();
    }

    private static Element loadDictionary() {
        try (InputStream input = StandardFields.class.getResourceAsStream("/FIX44.xml")) {
            return DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(input)
                    .getDocumentElement();
        } catch (IOException | ParserConfigurationException | SAXException e) {
            throw new IllegalStateException(e);
        }
    }
}
