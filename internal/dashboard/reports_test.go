package dashboard

import (
	"encoding/binary"
	"strings"
	"testing"
	"unicode/utf16"
)

func TestAReportIsReadAsToolsWriteItOrIsCalledDamaged(t *testing.T) {
	const plain = `<testsuite><testcase name="a"/><testcase name="café"><failure>red</failure></testcase></testsuite>`
	wide, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff<?xml version='1.0' encoding='UTF-16'?>"+plain)))
	for name, report := range map[string]string{
		"Latin-1":               `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.Replace(plain, "é", "\xe9", 1),
		"UTF-16":                string(wide),
		"UTF-16 only in name":   `<?xml version="1.0" encoding="utf-16"?>` + plain,
		"XML 1.1":               `<?xml version="1.1"?>` + plain,
		"colours":               strings.Replace(plain, "red", "\x1b[31mred", 1),
		"references to colours": strings.Replace(plain, "red", "&#27;[31mred&#x1B;[0m&#0;", 1),
		"stray bytes":           strings.Replace(plain, "red", "red\xff\x00", 1),
	} {
		var view reportsView
		cases := view.read("r.xml", []byte(report))
		if len(cases) != 2 || !cases[1].Failed || cases[1].Name != "café" || !strings.Contains(cases[1].Text, "red") || view.Problem != "" {
			t.Errorf("%s: the cases are %+v. %s", name, cases, view.Problem)
		}
	}
	var view reportsView
	if cases := view.read("r.xml", []byte(plain[:len(plain)-30])); len(cases) != 1 || !strings.Contains(view.Problem, "r.xml is damaged") {
		t.Errorf("a report that is cut short has the cases %+v, and the notice %q", cases, view.Problem)
	}
}
